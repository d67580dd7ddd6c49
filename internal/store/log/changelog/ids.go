package changelog

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/tidemark/tidemark/placement"
)

// NextID returns the first segment id that nobody has reserved.
func (l *Log) NextID(ctx context.Context) (uint64, error) {
	next, _, err := l.readIDs(ctx)
	return next, err
}

// ReserveIDs returns the first of n segment ids that no other call, in this
// epoch or another, is given.
//
// If most members return with old disks, the count goes back, and nothing in etcd shows it. So only
// the process that left a count goes on from it, and only once. Any other call first skips a random
// gap, which makes it unlikely to meet the ids that a forgotten history gave out after that count.
func (l *Log) ReserveIDs(ctx context.Context, n uint64) (uint64, error) {
	for {
		first, unchanged, err := l.readIDs(ctx)
		if err != nil {
			return 0, err
		}
		if first < placement.FirstUniqueID { // An earlier release began this count.
			first = randomFirstID()
		}
		var gap uint64
		if !l.idsLeftAt.CompareAndSwap(first, 0) {
			gap = rand.Uint64N(gapLimit(first, time.Now()))
		}
		if left := math.MaxUint64 - first; gap > left || n > left-gap {
			return 0, fmt.Errorf("cannot reserve %d segment ids after %d", n, first)
		}
		first += gap
		switch err := l.commit(ctx, when(unchanged), l.putIDs(first+n)...); {
		case err == nil:
			l.idsLeftAt.Store(first + n)
			return first, nil
		case !errors.Is(err, ErrConflict):
			return 0, err
		}
	}
}

// randomFirstID is where a store begins to count, so that an engine's disk from another store has
// none of its ids. They stay below 2^53, which any JSON reader keeps exact, and below a restore's.
func randomFirstID() uint64 { return placement.FirstUniqueID + rand.Uint64N(1<<52) }

func (l *Log) putIDs(next uint64) []clientv3.Op {
	return []clientv3.Op{l.put(idsKey, next), l.put(idsCopyKey, next)}
}

func (l *Log) readIDs(ctx context.Context) (next uint64, unchanged clientv3.Cmp, err error) {
	got, err := l.read(ctx, l.get(idsKey), l.get(idsCopyKey))
	if err != nil {
		return 0, unchanged, err
	}
	return l.decodeIDs(got[0], got[1])
}

// decodeIDs returns the count, and a condition that holds until it is next written.
//
// etcd's database has no checksums, and no hash covers the count, so it is kept twice. The
// higher one is safe whichever is damaged. Each member judges a condition by its own database,
// so the condition is on the revision, which they all agree on, and the next write mends the damage.
func (l *Log) decodeIDs(count, spare *clientv3.GetResponse) (next uint64, unchanged clientv3.Cmp, err error) {
	next, err = decode[uint64](count)
	if len(count.Kvs) == 0 || len(spare.Kvs) == 0 || count.Kvs[0].ModRevision != spare.Kvs[0].ModRevision {
		// A build that keeps no copy wrote last, or else it is a revision that is damaged.
		return next, l.holds(idsKey, next), err
	}
	copied, copyErr := decode[uint64](spare)
	if err != nil && copyErr != nil {
		return 0, unchanged, err
	}
	return max(next, copied), l.unchanged(idsKey, count), nil
}
