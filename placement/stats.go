package placement

import "sync/atomic"

// Stats counts the derived data that readers have built, in the whole process.
type Stats struct {
	// Spans counts branches whose time spans were worked out.
	Spans uint64
	// Fragments counts branches whose groups were noted, or whose replicas were
	// chosen, for large plans. See Batch.Willing.
	Fragments uint64
	// NameIndex and TimeIndex count builds of those indexes.
	NameIndex, TimeIndex IndexStats
}

// IndexStats tells builds from nothing, which take time in proportion to a
// table, from updates of an earlier version's index.
type IndexStats struct{ Builds, Updates uint64 }

var counters struct {
	spans, fragments atomic.Uint64
	builds, updates  [indexKinds]atomic.Uint64
}

// ReadStats returns the counts so far.
func ReadStats() Stats {
	of := func(kind indexKind) IndexStats {
		return IndexStats{counters.builds[kind].Load(), counters.updates[kind].Load()}
	}
	return Stats{counters.spans.Load(), counters.fragments.Load(), of(byName), of(byTime)}
}
