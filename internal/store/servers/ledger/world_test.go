package ledger

import (
	"maps"
	"testing"

	"github.com/tidemark/tidemark/internal/store/servers/copies"
	"github.com/tidemark/tidemark/internal/store/upgrade"
	"github.com/tidemark/tidemark/placement"
)

// The world's servers are so many registered ones, and then one that is external.
const (
	registered = 4
	external   = registered
)

// world is a placement with its ledger, and no store around them.
type world struct {
	t      testing.TB
	head   *placement.Snapshot
	nextID placement.SegmentID
	ids    map[string][]placement.SegmentID // All that each name has had.
}

func newWorld(t testing.TB) *world {
	w := &world{t: t, head: upgrade.Empty(0), ids: map[string][]placement.SegmentID{}}
	var fleet placement.Delta
	for id, name := range []string{"a", "b", "c", "d", "x"} {
		fleet.Servers = append(fleet.Servers, placement.Server{ID: placement.ServerID(id), Name: name, Alive: id != external, External: id == external})
	}
	w.seal(&fleet)
	return w
}

func (w *world) seal(d *placement.Delta) {
	w.t.Helper()
	next, err := w.head.Seal(d)
	if err != nil {
		w.t.Fatal(err)
	}
	w.head = next
}

func (w *world) commit(force bool, tables ...placement.TableDelta) *placement.Delta {
	w.t.Helper()
	d := Record(w.head, &placement.Delta{Tables: tables}, force)
	w.seal(d)
	return d
}

// stage builds a table's next generation, and returns the switch to it.
func (w *world) stage(td placement.TableDelta) placement.TableDelta {
	table := td.Name
	td.Name = placement.StagedName(table)
	w.commit(false, placement.TableDelta{Name: td.Name, Take: true})
	w.commit(false, td)
	return placement.TableDelta{Name: table, Take: true}
}

func (w *world) fresh(table, name string, online ...placement.ServerID) placement.Segment {
	w.nextID++
	w.ids[table+name] = append(w.ids[table+name], w.nextID)
	return placement.Segment{ID: w.nextID, Name: name, Start: placement.NoStart, End: placement.NoEnd, Online: online}
}

type located struct {
	table string
	placement.Segment
}

func (l located) ref() Ref { return RefOf(l.table, &l.Segment) }

func (w *world) listed() map[placement.SegmentID]located {
	all := map[placement.SegmentID]located{}
	for t := range w.head.Tables() {
		for s := range t.All() {
			all[s.ID] = located{t.Name(), s}
		}
	}
	return all
}

func (w *world) scales() *Scales { return NewScales(w.head, Listed(copies.FleetOf(w.head))) }

func (w *world) mayUnload(server placement.ServerID, ref Ref) bool {
	scales := w.scales()
	e, _ := scales.Find(server, ref)
	return scales.Weakest(e).Reach != Nowhere
}

func (w *world) mayRetire(server placement.ServerID) bool {
	scales := w.scales()
	for e := range On(w.head, server) {
		if scales.Weakest(e).Reach == Nowhere {
			return false
		}
	}
	return scales.WeakestHeir(server).Safe() && (RollCallOf(w.head) == NotDue || scales.WeakestOfAll(server).Safe())
}

// revise commits each edit by itself, since a revision may be cut anywhere.
func (w *world) revise(judge func(*Entry)) {
	for _, edit := range Revise(w.head, judge) {
		w.seal(&placement.Delta{Facts: []placement.Fact{edit(w.head)}})
	}
}

func (w *world) facts() map[string]string { return maps.Collect(w.head.Facts(Prefix)) }
