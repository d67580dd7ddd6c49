package ledger

import (
	"cmp"
	"slices"

	"github.com/tidemark/tidemark/internal/protocol/holdings"
	"github.com/tidemark/tidemark/internal/store/idset"
	"github.com/tidemark/tidemark/internal/store/servers/copies"
	"github.com/tidemark/tidemark/placement"
)

// turnover is what a version does to the segments of one table.
type turnover struct {
	table string
	named []change
	// gone and come are what a switch or a table's drop ends and brings, if that is too much to name.
	gone, come lot
	dropped    bool // The whole table is.
	grows      bool // A growing segment comes.
}

func (t *turnover) endsSealed() bool {
	return t.gone.count > 0 || slices.ContainsFunc(t.named, change.endsSealed)
}

// change is the segment that a name stood for, and the one that it stands for now. One may be nil.
type change struct{ was, is *placement.Segment }

func (c change) either() *placement.Segment { return cmp.Or(c.was, c.is) }

func (c change) stays() bool { return c.was != nil && c.is != nil && c.was.ID == c.is.ID }

func (c change) endsSealed() bool { return c.was != nil && !c.was.Growing && !c.stays() }

// unlisted returns the servers that lose their replica. One that was offline counts, since its volume may only be away.
func (c change) unlisted() []placement.ServerID {
	if c.was == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Concat(c.was.Online, c.was.Offline), func(id placement.ServerID) bool {
		return c.stays() && copies.Of(c.is).Lists(id)
	})
}

// lot sums up many segments of a table.
type lot struct {
	Ref
	count   int
	servers map[placement.ServerID]holdings.Digest
}

func (l *lot) add(ref Ref, servers ...[]placement.ServerID) {
	if l.count++; l.servers == nil {
		l.servers = map[placement.ServerID]holdings.Digest{}
	}
	l.Ref = l.spanning(ref)
	for _, ids := range servers {
		for _, id := range ids {
			digest := l.servers[id]
			digest.Add(ref.ID)
			l.servers[id] = digest
		}
	}
}

func turnoverOf(head *placement.Snapshot, td *placement.TableDelta) *turnover {
	t, old := &turnover{table: td.Name, dropped: td.Drop}, head.Table(td.Name)
	switch {
	case td.Take:
		next := head.Staged(td.Name)
		t.pair(t.besides(old, next, &t.gone), t.besides(next, old, &t.come))
	case td.Drop:
		t.pair(t.besides(old, nil, &t.gone), td.Put)
	default:
		t.edit(old, td)
	}
	return t
}

func (t *turnover) edit(old *placement.Table, td *placement.TableDelta) {
	t.named = make([]change, 0, len(td.Remove)+len(td.Put))
	for _, name := range td.Remove {
		if was := td.PriorIn(old, name); was != nil { // Otherwise the delta will not seal.
			t.named = append(t.named, change{was: was})
		}
	}
	for i := range td.Put {
		t.named = append(t.named, change{td.PriorIn(old, td.Put[i].Name), &td.Put[i]})
	}
}

func (t *turnover) pair(gone, come []placement.Segment) {
	at := map[string]int{}
	for i := range gone {
		at[gone[i].Name] = i
		t.named = append(t.named, change{was: &gone[i]})
	}
	for i := range come {
		if j, found := at[come[i].Name]; found {
			t.named[j].is = &come[i]
		} else {
			t.named = append(t.named, change{is: &come[i]})
		}
	}
}

// besides returns the segments that one generation has and the other lacks. If too many are sealed,
// it sums those up in rest. Every change waits meanwhile, so it decodes only what it may return.
func (t *turnover) besides(generation, other *placement.Table, rest *lot) []placement.Segment {
	shared := idset.Set{}
	scan(other, func(b *placement.Batch, _ placement.Group, i int) bool {
		shared.Add(b.IDs[i])
		return true
	})
	var sealed, growing []placement.Segment
	var all lot
	scan(generation, func(b *placement.Batch, g placement.Group, i int) bool {
		switch {
		case shared.Has(b.IDs[i]):
		case b.Growing(i):
			growing = append(growing, b.Segment(i))
		default:
			if all.add(Ref{Table: t.table, ID: b.IDs[i]}, b.Online(g), b.Offline(g)); all.count <= maxNamed {
				sealed = append(sealed, b.Segment(i))
			}
		}
		return true
	})
	if all.count > maxNamed {
		*rest = all
		return growing
	}
	return append(growing, sealed...)
}

// scan visits the segments of a table, which may be nil, without decoding them.
func scan(t *placement.Table, visit func(b *placement.Batch, g placement.Group, i int) bool) {
	if t == nil {
		return
	}
	t.Scan(placement.Filter{}, new(placement.Batch), func(b *placement.Batch) bool {
		for _, g := range b.Groups {
			for i := int(g.From); i < int(g.To); i++ {
				if !visit(b, g, i) {
					return false
				}
			}
		}
		return true
	})
}
