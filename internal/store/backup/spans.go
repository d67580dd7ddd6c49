package backup

import (
	"cmp"
	"slices"
	"sort"

	"github.com/tidemark/tidemark/placement"
)

type span struct{ start, end int64 }

// spans are the times of some segments, by table and in order of start. Each end is the latest so far.
type spans map[string][]span

// spansOf takes the segments whose ids count.
func spansOf(s *placement.Snapshot, counts func(id uint64) bool) spans {
	all := spans{}
	for table := range s.Tables() {
		var list []span
		scan(table, func(b *placement.Batch) {
			for row, id := range b.IDs {
				if start, end := b.Span(row); counts(id) {
					list = append(list, span{start, end})
				}
			}
		})
		slices.SortFunc(list, func(a, b span) int { return cmp.Compare(a.start, b.start) })
		for i := 1; i < len(list); i++ {
			list[i].end = max(list[i].end, list[i-1].end)
		}
		all[table.Name()] = list
	}
	return all
}

// meet reports whether one shares a time with the stray, in any partition. With no times, a segment has them all.
func (all spans) meet(s *stray) bool {
	extent, _ := s.extent()
	list := all[s.Table]
	begun := sort.Search(len(list), func(i int) bool { return list[i].start >= extent.End })
	return begun > 0 && list[begun-1].end > extent.Start
}

// mayMeet is [spans.meet], allowing for corrections. A writer may change the range of a segment that has a content,
// and no server is told. A router's placement says only whether some of a table's segments may have one.
func (all spans) mayMeet(s *stray, listed *placement.Table) bool {
	if s.Content != "" || listed.OriginsDigest() != 0 {
		return len(all[s.Table]) > 0
	}
	return all.meet(s)
}
