package premise

import (
	"encoding/binary"
	"iter"
	"maps"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/internal/hybrid"
	"github.com/tidemark/tidemark/internal/protocol/varint"
	"github.com/tidemark/tidemark/internal/store/log/history"
	"github.com/tidemark/tidemark/placement"
)

// The log has effects and not ops, so a guarded rebuild leaves a fact: its version, and the ranges that it took.

// RebuiltKey is that of a table's fact.
func RebuiltKey(table string) string { return "rebuilt/" + table }

// Rebuilds gathers the times that one version records as rebuilt.
type Rebuilds struct {
	Version uint64
	ranges  map[string][]timeRange // By table.
}

// Add records a range in some tables.
func (r *Rebuilds) Add(start, end int64, tables ...string) {
	if r.ranges == nil {
		r.ranges = map[string][]timeRange{}
	}
	for _, table := range tables {
		// A claim on each half gives each range twice running.
		if ranges := r.ranges[table]; len(ranges) == 0 || ranges[len(ranges)-1] != (timeRange{start, end}) {
			r.ranges[table] = append(ranges, timeRange{start, end})
		}
	}
}

// Share records in each of two tables what the other has, in this version or unsettled in head.
func (r *Rebuilds) Share(head *placement.Snapshot, a, b string) {
	own := maps.Clone(r.ranges)
	for from, to := range map[string]string{a: b, b: a} {
		for _, listed := range RebuiltIn(head, from).list {
			r.Add(listed.start, listed.end, to)
		}
		for _, added := range own[from] {
			r.Add(added.start, added.end, to)
		}
	}
}

// Facts returns the record.
func (r *Rebuilds) Facts() (facts []placement.Fact) {
	for _, table := range slices.Sorted(maps.Keys(r.ranges)) {
		value := binary.AppendUvarint(nil, r.Version)
		for _, each := range r.ranges[table] {
			value = binary.AppendVarint(binary.AppendVarint(value, each.start), each.end)
		}
		facts = append(facts, placement.Fact{Key: RebuiltKey(table), Value: string(value)})
	}
	return facts
}

// forgetRebuilds returns the facts that end the record of a table that is dropped, if it has one.
func forgetRebuilds(head *placement.Snapshot, table string) (facts []placement.Fact) {
	for _, key := range [...]string{RebuiltKey(table), factRebuildList(table), factPruned(table)} {
		if head.Fact(key) != "" {
			facts = append(facts, placement.Fact{Key: key})
		}
	}
	return facts
}

func factPruned(table string) string { return "pruned/" + table }

// LastPrune returns the last version in which a pruning import took data from a table, or 0.
func LastPrune(s *placement.Snapshot, table string) uint64 {
	in := varint.NewCursor([]byte(s.Fact(factPruned(table))))
	return in.Uint()
}

func pruneFact(table string, version uint64) placement.Fact {
	return placement.Fact{Key: factPruned(table), Value: string(binary.AppendUvarint(nil, version))}
}

// LastRebuild returns the last version that had a guarded rebuild of a table, or 0.
func LastRebuild(s *placement.Snapshot, table string) uint64 {
	in := varint.NewCursor([]byte(s.Fact(RebuiltKey(table))))
	return in.Uint()
}

func isRebuild(d *placement.Delta) bool {
	return slices.ContainsFunc(d.Facts, func(f placement.Fact) bool { return f.Value != "" && strings.HasPrefix(f.Key, RebuiltKey("")) })
}

// RebuiltAway yields, with their tables, the sealed segments that a version took, if it has a guarded rebuild.
func RebuiltAway(step history.Step) iter.Seq2[string, *placement.Segment] {
	return func(yield func(string, *placement.Segment) bool) {
		if !isRebuild(step.Delta) {
			return
		}
		for edit := range Edits(step) {
			if edit.Before != nil && !edit.Before.Growing && !edit.SameData() && !yield(edit.Table, edit.Before) {
				return
			}
		}
	}
}

// timeRange runs from start up to end.
type timeRange struct{ start, end int64 }

var allTime = timeRange{placement.NoStart, placement.NoEnd}

func (r timeRange) meets(start, end int64) bool { return r.start < end && start < r.end }

// orAllTime widens the empty range of a rebuild that names only growing segments, whose rows may be of any time.
func (r timeRange) orAllTime() timeRange {
	if r.start < r.end {
		return r
	}
	return allTime
}

// claimedRanges returns, by table, those of a delta's guarded rebuilds.
func claimedRanges(d *placement.Delta) map[string][]timeRange {
	ranges := map[string][]timeRange{}
	for _, fact := range d.Facts {
		table, is := strings.CutPrefix(fact.Key, RebuiltKey(""))
		if !is {
			continue
		}
		in := varint.NewCursor([]byte(fact.Value))
		for in.Uint(); in.Len() > 0; {
			ranges[table] = append(ranges[table], timeRange{in.Int(), in.Int()})
		}
	}
	return ranges
}

// rebuiltRanges adds all the time of each table from which a prune took data.
func rebuiltRanges(step history.Step) map[string][]timeRange {
	ranges := claimedRanges(step.Delta)
	if !Job(step.Token).prunes() {
		return ranges
	}
	for edit := range Edits(step) {
		if edit.Before != nil && !edit.SameData() && ranges[edit.Table] == nil {
			ranges[edit.Table] = []timeRange{allTime}
		}
	}
	return ranges
}

// RebuiltInto yields, with their tables, the sealed segments that a version gave in place of all that their time had.
// A guarded rebuild does that within its range, and so does a prune in each table from which it takes data.
//
// A range that got nothing in its own table, such as a live half's beside a backfill, was rebuilt into another.
// What any table got at that time then counts for both. If none got any, as in a join, one with no name stands for the range.
func RebuiltInto(step history.Step) iter.Seq2[string, *placement.Segment] {
	return func(yield func(string, *placement.Segment) bool) {
		ranges := rebuiltRanges(step)
		if len(ranges) == 0 {
			return
		}
		inPlace, elsewhere := sortRebuilt(step, ranges)
		var given hybrid.Spans
		for edit := range Edits(step) {
			if !edit.givesSealed() {
				continue
			}
			given = given.With(edit.After)
			counts := inPlace[edit.Table].Meet(edit.After)
			for source, times := range elsewhere {
				if !times.Meet(edit.After) {
					continue
				}
				counts = true
				holder := *edit.After
				holder.Partition = placement.NoPartition // The tables need not share a scheme.
				if !yield(source, &holder) {
					return
				}
			}
			if counts && !yield(edit.Table, edit.After) {
				return
			}
		}
		filled := given.Times()
		for table, claimed := range claimedRanges(step.Delta) {
			for _, r := range claimed {
				if whole := r.segment(); r.start < r.end && !filled.Meet(&whole) && !yield(table, &whole) {
					return
				}
			}
		}
	}
}

func (e Edit) givesSealed() bool { return e.After != nil && !e.After.Growing && !e.SameData() }

// sortRebuilt parts each table's ranges by whether the version gave that table anything in them.
func sortRebuilt(step history.Step, ranges map[string][]timeRange) (inPlace, elsewhere map[string]hybrid.Times) {
	given := map[string]hybrid.Spans{}
	for edit := range Edits(step) {
		if edit.givesSealed() {
			given[edit.Table] = given[edit.Table].With(edit.After)
		}
	}
	inPlace, elsewhere = map[string]hybrid.Times{}, map[string]hybrid.Times{}
	for table := range ranges {
		var filled, unfilled hybrid.Spans
		got := given[table].Times()
		for _, r := range ranges[table] {
			if whole := r.orAllTime().segment(); got.Meet(&whole) {
				filled = filled.With(&whole)
			} else {
				unfilled = unfilled.With(&whole)
			}
		}
		inPlace[table], elsewhere[table] = filled.Times(), unfilled.Times()
	}
	return inPlace, elsewhere
}

// segment returns one with no name that stands for every row of the range.
func (r timeRange) segment() placement.Segment {
	return placement.Segment{Start: r.start, End: r.end, Partition: placement.NoPartition}
}

// rebuilds reports whether a version rebuilt any of a claim's range, under a guard or by a prune.
func rebuilds(step history.Step, c *Claim) bool {
	if Job(step.Token).prunes() {
		for table, segment := range RebuiltInto(step) {
			if table == c.Table && c.holds(segment) {
				return true
			}
		}
	}
	ranges := claimedRanges(step.Delta)[c.Table]
	if len(ranges) == 0 {
		return false
	}
	partitions := rebuiltPartitions(step, c.Table)
	for _, r := range ranges {
		rows := r.segment()
		for rows.Partition = range partitions {
			if c.holds(&rows) {
				return true
			}
		}
	}
	return false
}

// rebuiltPartitions returns those in which a version's rebuilds of a table may have put rows.
// It has [placement.NoPartition] if the version gave that table nothing, or gave another some: tables need not share a scheme.
func rebuiltPartitions(step history.Step, table string) map[int32]bool {
	partitions := map[int32]bool{}
	for edit := range Edits(step) {
		if edit.givesSealed() && edit.Table == table {
			partitions[edit.After.Partition] = true
		} else if edit.givesSealed() {
			partitions[placement.NoPartition] = true
		}
	}
	if len(partitions) == 0 {
		partitions[placement.NoPartition] = true
	}
	return partitions
}
