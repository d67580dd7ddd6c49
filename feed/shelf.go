package feed

import (
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/feed/bootclock"
	"github.com/tidemark/tidemark/placement"
)

const (
	// mostShelved keeps a search of the shelf short.
	mostShelved = 1024
	// shelvedFor is how long a version is kept after its last query.
	shelvedFor = 5 * time.Minute
)

// shelf keeps the named versions that have been rebuilt. Any can be rebuilt again, so it is only a cache.
type shelf struct {
	budget uint64
	kept   []*shelved // in the order in which they were built
	making []*shelved
}

// shelved is some tables of one version, or all, or the reason why it could not be had.
type shelved struct {
	version  placement.Version
	tables   []string
	remote   bool // the follower cannot rebuild it alone
	snapshot *placement.Snapshot
	err      error
	usedAt   bootclock.Instant

	// whole is its bytes if it shares nothing, and own those that it did not share with the view that it was built from.
	whole, own uint64
	churn      uint64 // of that view

	addressed *placement.Snapshot // see readable
	servers   uint64
}

func (k *shelved) serves(version placement.Version, tables []string) bool {
	return k.version == version && (len(k.tables) == 0 || slices.Equal(k.tables, tables))
}

// readable returns the snapshot with its servers as they are now.
func (k *shelved) readable(now *placement.Snapshot) *placement.Snapshot {
	if servers := now.DigestOf(nil); k.addressed == nil || k.servers != servers {
		k.addressed, k.servers = k.snapshot.WithServersOf(now), servers
	}
	return k.addressed
}

func (s *shelf) find(now bootclock.Instant, version placement.Version, tables []string) *shelved {
	for _, k := range slices.Backward(s.kept) {
		if !k.serves(version, tables) || k.expired(now) {
			continue
		}
		if k.err == nil {
			k.usedAt = now
		}
		return k
	}
	return nil
}

func (k *shelved) expired(now bootclock.Instant) bool {
	idle := now.Sub(k.usedAt)
	return idle > shelvedFor || k.err != nil && idle > errorLasts
}

// trim keeps the newest versions that fit the budget, and always the last one built. They share structure with each
// other and with the current view, so together they cost what has changed since the oldest, or their size if that is less.
func (s *shelf) trim(now bootclock.Instant, churn uint64) {
	s.kept = slices.DeleteFunc(s.kept, func(k *shelved) bool { return k.expired(now) })
	var whole, own uint64
	since := churn
	for i, k := range slices.Backward(s.kept) {
		whole, own, since = whole+k.whole, own+k.own, min(since, k.churn)
		if count := len(s.kept) - i; count > mostShelved || count > 1 && min(whole, own+churn-since) > s.budget {
			s.kept = slices.Delete(s.kept, 0, i+1)
			return
		}
	}
}
