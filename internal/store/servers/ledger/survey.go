package ledger

import (
	"cmp"
	"slices"
	"sort"

	"github.com/tidemark/tidemark/internal/store/servers/copies"
	"github.com/tidemark/tidemark/placement"
)

// weakness is a listed segment that can lower the verdict on a range: it is growing, or is not confirmed.
type weakness struct {
	id      placement.SegmentID
	name    string
	reach   Reach
	growing bool
	// external says that it is on external servers alone. Only force gives up a copy for it. Without that, it merely lies in the range.
	external bool
}

// survey returns a table's weaknesses, in order of id. Any number of ranges are weighed by that one scan.
func (s *Scales) survey(table string) []weakness {
	all, known := s.surveys[table]
	if known {
		return all
	}
	scan(s.snapshot.Table(table), func(b *placement.Batch, g placement.Group, i int) bool {
		id, growing, r := b.IDs[i], b.Growing(i), copies.OfGroup(b, g)
		reach := s.evidence(id, growing, r)
		if reach != Whole && s.fleet.OnWord(r) {
			reach = Whole
		}
		if reach != Whole || growing {
			all = append(all, weakness{id, b.Name(i), reach, growing, s.fleet.OnlyExternal(r)})
		}
		return true
	})
	slices.SortFunc(all, func(a, b weakness) int { return cmp.Compare(a.id, b.id) })
	s.surveys[table] = all
	return all
}

func (s *Scales) weighRange(of successor) Verdict {
	return s.weighIDs(of.Table, spans{{of.ID, of.Last}}, of.Waived)
}

// weighIDs needs at least one span.
func (s *Scales) weighIDs(table string, ids spans, waived bool) Verdict {
	all := s.survey(table)
	from := sort.Search(len(all), func(i int) bool { return all[i].id >= ids[0].first })
	all = all[from:]
	to := sort.Search(len(all), func(i int) bool { return all[i].id > ids[len(ids)-1].last })
	return weakestOf(table, all[:to], ids.overlaps, waived)
}

// weakestOf weighs those of a table's weaknesses that count.
func weakestOf(table string, all []weakness, counts func(Ref) bool, waived bool) Verdict {
	v := Verdict{Reach: Whole}
	for _, w := range all {
		if !v.Safe() {
			break
		}
		ref := Ref{Table: table, Name: w.name, ID: w.id}
		if !counts(ref) {
			continue
		}
		if w.reach < v.Reach && (waived || !w.external) {
			v.Ref, v.Reach = ref, w.reach
		}
		if w.growing && v.Growing == (Ref{}) {
			v.Growing = ref
		}
	}
	return v
}
