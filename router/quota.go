package router

import (
	"hash/maphash"
	"math"
	"strconv"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

// These table settings cap queries a second on each router: the table's, and each of its clients'.
const quotaSetting, clientQuotaSetting = "quota_qps", "client_quota_qps"

// keptBuckets is how many others must be used before an idle bucket can be forgotten.
const keptBuckets = 1 << 15

// quotas are apart for tables and clients, so that made-up clients cannot push out a table's bucket.
type quotas struct{ tables, clients buckets }

// Meter takes one query from the quotas of a table that a payload reads beside its query's own.
// It says which quota had none left, if any.
func (r *Router) Meter(snapshot *placement.Snapshot, table, client string) (over string) {
	return r.quotas.refusal(time.Now(), snapshot, snapshot.Table(table), client)
}

// refusal takes one query from each quota that applies, and says which had none left, if any.
// A hybrid table's halves count too, so that the joint name is no way around them.
func (q *quotas) refusal(now time.Time, snapshot *placement.Snapshot, table *placement.Table, client string) string {
	tables := append(make([]*placement.Table, 0, 3), table)
	if history, live, hybrid := plan.HalvesOf(table.Settings()); hybrid {
		tables = append(tables, snapshot.Table(history), snapshot.Table(live))
	}
	// The client's come first, so that its excess does not use up the table's.
	for _, t := range tables {
		if !q.clients.allow(now, bucketName{t.Name(), client, t.Settings()[clientQuotaSetting]}) {
			return "the client is over the table's client_quota_qps on this router"
		}
	}
	for _, t := range tables {
		if !q.tables.allow(now, bucketName{t.Name(), "", t.Settings()[quotaSetting]}) {
			return refusals[overQuota].text
		}
	}
	return ""
}

// buckets holds the token buckets that were used last, by a hash of their names.
type buckets struct {
	mu            sync.Mutex
	recent, older map[uint64]*rate.Limiter
	// now never goes back. Queries are metered out of order, and a Limiter that was set back
	// would earn the same time's tokens again.
	now time.Time
}

type bucketName struct{ table, client, setting string }

var bucketSeed = maphash.MakeSeed()

// allow takes one query from a bucket, which holds a second's worth.
func (b *buckets) allow(now time.Time, name bucketName) bool {
	if name.setting == "" {
		return true
	}
	key := maphash.Comparable(bucketSeed, name)
	b.mu.Lock()
	defer b.mu.Unlock()
	bucket := b.recent[key]
	if bucket == nil {
		if bucket = b.older[key]; bucket == nil {
			bucket = newBucket(name.setting)
		}
		if b.recent == nil || len(b.recent) == keptBuckets {
			b.recent, b.older = map[uint64]*rate.Limiter{}, b.recent
		}
		b.recent[key] = bucket
	}
	if now.After(b.now) {
		b.now = now
	}
	return bucket.AllowN(b.now, 1)
}

func newBucket(setting string) *rate.Limiter {
	// The store refuses other values; one from another build sets no limit.
	if qps, err := strconv.ParseFloat(setting, 64); err == nil && qps > 0 && qps < math.MaxInt32 {
		return rate.NewLimiter(rate.Limit(qps), int(math.Ceil(qps)))
	}
	return rate.NewLimiter(rate.Inf, 0)
}
