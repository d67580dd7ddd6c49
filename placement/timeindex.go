package placement

import (
	"math/bits"
	"sync/atomic"
	"time"
)

// A query by time alone walks the table's tree, which costs a leaf or two for
// each partition. That is no loss when most partitions have a match. When most
// do not, as with a partition for each customer, the byTime index says which
// ones do. It costs memory and a sort, so it is built only once the walks have
// wasted about as much time as building it will take.
type detours struct {
	wasted   atomic.Int64 // visits to a partition
	building atomic.Bool
}

// noteDetour records a walk. The index is built in the background, since no one
// query should wait for it, and queries go on walking meanwhile.
func (t *Table) noteDetour(visited, taken int) {
	if visited <= 16*taken+64 {
		return
	}
	d := &t.detours
	if d.wasted.Add(int64(visited)) < int64(4*t.count) && !t.indexes[byTime].Load().inUse() || !d.building.CompareAndSwap(false, true) {
		return
	}
	go func() {
		// Sleeping, unlike runtime.Gosched, lets a single core poll the network.
		t.index(byTime, func() { time.Sleep(50 * time.Microsecond) })
		d.wasted.Store(0)
		d.building.Store(false)
	}()
}

// partitionsDuring appends the partitions that have a segment overlapping when,
// with repeats. It reports false if walking the table is the better way.
func (t *Table) partitionsDuring(when span, dst []int32) ([]int32, bool) {
	if !t.indexes[byTime].Load().isNearlyBuilt() {
		return dst, false
	}
	index, ok := t.index(byTime, nil)
	if !ok {
		return dst, false
	}
	ok = index.root.leavesDuring(when, func(l *leaf) bool {
		collect := func(lo, hi int) {
			for i := lo; i < hi; i++ {
				dst = append(dst, int32(l.value(colRows, i)))
			}
		}
		collect(l.overlapping(0, int(l.n), when, collect), int(l.n))
		// With this many matches, the walk costs little for each.
		return len(dst) <= t.count/32
	})
	return dst, ok
}

// leavesDuring calls visit for each leaf whose span overlaps when.
func (b *branch) leavesDuring(when span, visit func(*leaf) bool) bool {
	for kids, _ := b.during(when); kids != 0; kids &= kids - 1 {
		kid := b.kid(bits.TrailingZeros32(kids))
		if kid.leaf != nil && !visit(kid.leaf) || kid.leaf == nil && !kid.branch.leavesDuring(when, visit) {
			return false
		}
	}
	return true
}

// overlapping passes to take each run of rows in [lo, hi) that overlaps when,
// but for a run that reaches hi. It returns the start of that, or else hi.
func (l *leaf) overlapping(lo, hi int, when span, take func(lo, hi int)) int {
	starts, lengths := l.column(colStart), l.column(colLength)
	for i := lo; i < hi; i++ {
		if start := int64(starts.at(i)); start >= when.end || endOf(start, lengths.at(i)) <= when.start {
			if lo < i {
				take(lo, i)
			}
			lo = i + 1
		}
	}
	return lo
}
