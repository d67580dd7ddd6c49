package ledger

import (
	"cmp"
	"slices"
	"sort"

	"github.com/tidemark/tidemark/placement"
)

// page is the entries under one name, or a table's ranges.
type page struct {
	entries []Entry           // In order of id.
	waived  placement.Version // Of the latest entry that is.
}

func (s *Scales) page(table, name string) *page {
	p := s.pages[[2]string{table, name}]
	if p != nil {
		return p
	}
	p = new(page)
	for e := range Named(s.snapshot, table, name) {
		p.entries = append(p.entries, e)
		if e.Waived {
			p.waived = max(p.waived, e.Version)
		}
	}
	slices.SortFunc(p.entries, func(a, b Entry) int { return cmp.Compare(a.ID, b.ID) })
	s.pages[[2]string{table, name}] = p
	return p
}

// rangesOf returns a table's entries that are ranges.
func (s *Scales) rangesOf(table string) []Entry { return s.page(table, "").entries }

// within returns those of a name's entries whose segments ref stands for.
func (p *page) within(ref Ref) []Entry {
	from := p.entries[sort.Search(len(p.entries), func(i int) bool { return p.entries[i].ID >= ref.ID }):]
	return from[:sort.Search(len(from), func(i int) bool { return from[i].ID > ref.LastID() })]
}
