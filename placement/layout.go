package placement

// layout is what the first scan of a leaf learns of it, so that later ones need
// not read the partition and replicas of every row. It packs
//
//	the first partition's slots | its rows | whether there are over two partitions | variety
//
// The slots are there only if its rows share them, and they are three at most.
type layout uint64

// How replicas vary from row to row. Zero means not yet known.
const (
	varietyNone  layout = 1 + iota // a partition's rows have the same slots, as with replica groups
	varietyRuns                    // rows are best taken in runs that do
	varietyMixed                   // most rows differ from the last, and each has an online replica
	varietyFull                    // mixed, and every slot is two bytes and online

	manyPartitions layout = 1 << 3
	splitShift            = 4
	slotsShift            = splitShift + rowBits
)

func (l layout) variety() layout { return l & (manyPartitions - 1) }
func (l layout) split() int      { return int(l >> splitShift & mostRows) }
func (l layout) slots() uint64   { return uint64(l >> slotsShift) }

func (l *leaf) layout() layout {
	if known := l.knownLayout.Load(); known != 0 {
		return layout(known)
	}
	return l.survey()
}

func (l *leaf) survey() layout {
	var found layout
	partitions, count, runs := l.column(colPartition), 0, 0
	for lo := 0; lo < int(l.n); count++ {
		hi := partitions.search(lo, int(l.n), int64(partitions.at(lo))+1)
		if lo == 0 {
			found = layout(hi) << splitShift
		}
		for ; lo < hi; runs++ {
			lo = l.alikeUntil(lo, hi)
		}
	}
	if count > 2 {
		found |= manyPartitions
	}
	switch {
	case runs == count:
		if found |= varietyNone; l.isNarrow() && l.replicaBytes() <= (64-slotsShift)/8 {
			found |= layout(l.narrowSlots(0)) << slotsShift
		}
	case runs <= int(l.n)/4:
		found |= varietyRuns
	default:
		found |= l.mixedVariety()
	}
	l.knownLayout.Store(uint64(found))
	return found
}

func (l *leaf) mixedVariety() layout {
	found, width := varietyFull, int(l.slotWidth)
	if width != 2 {
		found = varietyMixed
	}
	for i := range int(l.n) * int(l.stride) {
		if !slot(load(l.replicas, i*width) & maskOf(width)).isOnline() {
			if found = varietyMixed; i%int(l.stride) == 0 {
				return varietyRuns
			}
		}
	}
	return found
}
