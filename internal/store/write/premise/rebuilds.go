package premise

import (
	"encoding/binary"
	"iter"
	"maps"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/internal/protocol/varint"
	"github.com/tidemark/tidemark/internal/store/log/history"
	"github.com/tidemark/tidemark/placement"
)

// The log has effects and not ops, so a guarded rebuild leaves a fact: its version, and the ranges that it took.

func factRebuilt(table string) string { return "rebuilt/" + table }

// RebuildFacts returns the record of the [Unchanged] claims of a version.
func RebuildFacts(version uint64, claims iter.Seq2[int, Claim]) (facts []placement.Fact) {
	values := map[string][]byte{}
	for _, c := range claims {
		if values[c.Table] == nil {
			values[c.Table] = binary.AppendUvarint(nil, version)
		}
		values[c.Table] = binary.AppendVarint(binary.AppendVarint(values[c.Table], c.Start), c.End)
	}
	for _, table := range slices.Sorted(maps.Keys(values)) {
		facts = append(facts, placement.Fact{Key: factRebuilt(table), Value: string(values[table])})
	}
	return facts
}

// forgetRebuilds returns the fact that ends the record of a table that is dropped, if it has one.
func forgetRebuilds(head *placement.Snapshot, table string) []placement.Fact {
	if LastRebuild(head, table) == 0 {
		return nil
	}
	return []placement.Fact{{Key: factRebuilt(table)}}
}

// LastRebuild returns the last version that had a guarded rebuild of a table, or 0.
func LastRebuild(s *placement.Snapshot, table string) uint64 {
	in := varint.NewCursor([]byte(s.Fact(factRebuilt(table))))
	return in.Uint()
}

func isRebuild(d *placement.Delta) bool {
	return slices.ContainsFunc(d.Facts, func(f placement.Fact) bool { return f.Value != "" && strings.HasPrefix(f.Key, factRebuilt("")) })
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

// RebuiltInto yields, with their tables, the sealed segments that a version gave in place of all that their time had.
// A guarded rebuild does that, and so does a prune that takes data.
func RebuiltInto(step history.Step) iter.Seq2[string, *placement.Segment] {
	return func(yield func(string, *placement.Segment) bool) {
		if !isRebuild(step.Delta) && !prunesData(step) {
			return
		}
		sources := rebuiltElsewhere(step)
		for edit := range Edits(step) {
			if !edit.givesSealed() {
				continue
			}
			if !yield(edit.Table, edit.After) {
				return
			}
			for _, table := range sources {
				holder := *edit.After
				holder.Partition = placement.NoPartition // The tables need not share a scheme.
				if !yield(table, &holder) {
					return
				}
			}
		}
	}
}

func (e Edit) givesSealed() bool { return e.After != nil && !e.After.Growing && !e.SameData() }

// rebuiltElsewhere returns the tables that a version's rebuild read and gave nothing, such as the live half beside a backfill.
func rebuiltElsewhere(step history.Step) (tables []string) {
	for _, fact := range step.Delta.Facts {
		if table, is := strings.CutPrefix(fact.Key, factRebuilt("")); is && fact.Value != "" {
			tables = append(tables, table)
		}
	}
	for edit := range Edits(step) {
		if edit.givesSealed() {
			tables = slices.DeleteFunc(tables, func(table string) bool { return table == edit.Table })
		}
	}
	return tables
}

func prunesData(step history.Step) bool {
	if !Job(step.Token).prunes() {
		return false
	}
	for edit := range Edits(step) {
		if edit.Before != nil && !edit.SameData() {
			return true
		}
	}
	return false
}

// rebuilds reports whether a delta has a guarded rebuild of any of a claim's range.
func rebuilds(d *placement.Delta, c *Claim) bool {
	key := factRebuilt(c.Table)
	for _, fact := range d.Facts {
		if fact.Key != key {
			continue
		}
		in := varint.NewCursor([]byte(fact.Value))
		for in.Uint(); in.Len() > 0; {
			if start, end := in.Int(), in.Int(); start < c.End && c.Start < end {
				return true
			}
		}
	}
	return false
}
