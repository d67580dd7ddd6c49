package roster

import (
	"slices"
	"sync"

	"github.com/tidemark/tidemark/internal/store/servers/pick"
	"github.com/tidemark/tidemark/placement"
)

// rejoinStreams lists servers that return on the growing segments that began without them. That goes in the version
// that marks them up, so they are not ready until they have caught up, and a rolling restart waits for that.
func (r *Roster) rejoinStreams(l *lead, a *amendment) {
	var returned []placement.ServerID
	for _, is := range a.delta.Servers {
		if was, listed := a.head.Server(is.ID); listed && !was.External && !was.Alive && is.Alive {
			returned = append(returned, is.ID)
		}
	}
	if len(returned) == 0 {
		return
	}
	slices.Sort(returned)
	// A look-up by name would build a cold table's index while every change waits. The balancer mends such a table.
	tables := map[string]bool{}
	for _, g := range r.growing {
		if !l.cold[g.table] {
			tables[g.table] = true
		}
	}
	for name := range tables {
		a.rejoinTable(a.head.Table(name), returned)
	}
}

func (a *amendment) rejoinTable(table *placement.Table, returned []placement.ServerID) {
	picker := sync.OnceValue(func() *pick.Picker {
		return pick.New(pick.Table{Segments: table, Settings: table.Settings(), Servers: slices.Collect(a.head.Servers())})
	})
	for s := range table.Select(placement.Filter{Start: placement.NoEnd - 1, End: placement.NoEnd}) {
		if !s.Growing {
			continue
		}
		for _, id := range placement.Intersect(pick.LeftOut(table, &s), returned) {
			if seg, in := a.segment(table.Name(), s.Name, s.ID); picker() != nil && picker().Rejoins(id, seg) {
				_, seg.Offline = transfer(id, nil, seg.Offline)
				a.put(in, seg)
			}
		}
	}
}
