package premise

import (
	"hash/maphash"
	"slices"
	"sync"

	"github.com/tidemark/tidemark/internal/store/log/history"
)

func droppedTables(step history.Step) map[string]bool {
	tables := map[string]bool{}
	for _, td := range step.Delta.Tables {
		if td.Drop {
			tables[td.Name] = true
		}
	}
	return tables
}

// dropped has the segments that went with the tables which a version dropped. They may be too many to list.
type dropped struct {
	step   history.Step
	tables map[string]bool
	// hashes returns those of the segments, in order. A collision only makes a writer read again.
	hashes func() []uint64
}

var droppedSeed = maphash.MakeSeed()

// droppedBy returns nil if the version dropped no table.
func droppedBy(step history.Step) *dropped {
	tables := droppedTables(step)
	if len(tables) == 0 {
		return nil
	}
	return &dropped{step, tables, sync.OnceValue(func() (hashes []uint64) {
		for ref := range step.Overwritten() {
			hashes = append(hashes, maphash.Comparable(droppedSeed, ref))
		}
		slices.Sort(hashes)
		return hashes
	})}
}

// under returns one of the segments, if a change names or watches any.
func (d *dropped) under(c Change, w Watch) []Subject {
	if d == nil {
		return nil
	}
	for _, s := range c.Subjects() {
		if s.kind != segment || !d.tables[s.table] {
			continue
		}
		if _, found := slices.BinarySearch(d.hashes(), maphash.Comparable(droppedSeed, history.Ref{Table: s.table, Name: s.name})); found {
			return []Subject{s}
		}
	}
	if len(w) > 0 {
		for ref := range d.step.Overwritten() {
			if s := Segment(ref.Table, ref.Name); w.has(s) {
				return []Subject{s}
			}
		}
	}
	return nil
}
