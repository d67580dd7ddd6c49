package ledger

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/internal/store/servers/copies"
	"github.com/tidemark/tidemark/placement"
)

var seeds = flag.Int("seeds", 10, "histories in each run of the model test")

// model is the ledger as its rule is stated, with no thought for cost. Each copy has its own set of
// successors, and every version rewrites every set. It reads whole snapshots, and never a delta or a fact.
type model map[modelCopy]map[placement.SegmentID]bool

type modelCopy struct {
	server placement.ServerID
	Ref
}

func (m model) follow(before, after map[placement.SegmentID]located) {
	for id, old := range before {
		for _, server := range slices.Concat(old.Online, old.Offline) {
			if server != external {
				m[modelCopy{server, old.ref()}] = map[placement.SegmentID]bool{id: true}
			}
		}
	}
	for c, successors := range m {
		if now := after[c.ID]; slices.Contains(slices.Concat(now.Online, now.Offline), c.server) {
			delete(m, c)
		}
		for id, old := range before { // Whatever replaces a namesake may have the copy's rows.
			if _, stays := after[id]; !stays && old.table == c.Table && old.Name == c.Name {
				successors[id] = true
			}
		}
		for _, id := range slices.Collect(maps.Keys(successors)) {
			if _, stays := after[id]; stays {
				continue
			}
			delete(successors, id)
			for brought := range after {
				if _, was := before[brought]; !was {
					successors[brought] = true
				}
			}
		}
	}
}

func (m model) mayGo(listed map[placement.SegmentID]located, c modelCopy, byName bool) bool {
	for id, s := range listed {
		confirmed := slices.ContainsFunc(s.Online, func(server placement.ServerID) bool { return server != external })
		if !confirmed && (m[c][id] || byName && s.table == c.Table && s.Name == c.Name) {
			return false
		}
	}
	return true
}

func TestTheLedgerSaysWhatAPlainModelSays(t *testing.T) {
	var kept, freed int
	runModel(t, false, func(t *testing.T, c modelCopy, model, ledger bool) {
		if model != ledger {
			t.Fatalf("may %+v go? The model says %t, and the ledger %t", c, model, ledger)
		}
		if model {
			freed++
		} else {
			kept++
		}
	})
	if kept < *seeds || freed < *seeds {
		t.Errorf("the histories ask too little: %d copies had to stay, and %d could go", kept, freed)
	}
}

// A range may have other segments, and a successor that is dropped and brought back may count again.
func TestWithRangesAndRevertsTheLedgerFreesNoCopyThatTheModelKeeps(t *testing.T) {
	defer func(was int) { maxNamed = was }(maxNamed)
	for _, maxNamed = range []int{maxNamed, 2, 1} {
		runModel(t, true, func(t *testing.T, c modelCopy, model, ledger bool) {
			if ledger && !model {
				t.Fatalf("the ledger lets %+v go", c)
			}
		})
	}
}

func runModel(t *testing.T, reverts bool, compare func(t *testing.T, c modelCopy, model, ledger bool)) {
	for seed := range uint64(*seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w, m, random := newWorld(t), model{}, rand.New(rand.NewPCG(seed, 0))
			relisted := map[placement.ServerID][]Ref{}
			noteRelisted := func(was *placement.Snapshot) {
				for e := range All(was) {
					for _, server := range e.Servers {
						if s, listed := e.In(w.head); listed && copies.Of(&s).Lists(server) {
							relisted[server] = append(relisted[server], e.Ref)
						}
					}
				}
			}
			for range 40 {
				before, was := w.listed(), w.head
				w.randomVersion(random, reverts)
				noteRelisted(was)
				after, scales := w.listed(), w.scales()
				m.follow(before, after)
				needed := map[placement.ServerID]modelCopy{}
				for c := range m {
					e, named := scales.Find(c.server, c.Ref)
					compare(t, c, m.mayGo(after, c, true), scales.Weakest(e).Reach != Nowhere)
					if !m.mayGo(after, c, named) { // A range has no names.
						needed[c.server] = c
					}
				}
				for server, c := range needed {
					if w.mayRetire(server) {
						t.Fatalf("the server of %+v may be retired", c)
					}
				}
				// Server 0 is dead. Each of the others unloads what it may, now and then.
				w.unload(m, placement.ServerID(1+random.IntN(2*registered)))
			}
			before := w.listed()
			w.confirmAll()
			m.follow(before, w.listed())
			for server := range placement.ServerID(registered) {
				w.unload(m, server)
			}
			left := w.facts()
			// No run is on record here, so each copy that was listed again has left heirs. No other may.
			for at, value := range estates(w.head, heirsPrefix) {
				if slices.ContainsFunc(relisted[at.server], func(r Ref) bool { return r.Table == at.from && r.ID == decode[heirs](value).Last }) {
					delete(left, at.key())
				}
			}
			if len(m)+len(left) > 0 {
				t.Fatalf("with every segment confirmed, the model keeps %v and the ledger %v", m, left)
			}
		})
	}
}

// unload has a server unload what the ledger allows, and revises the ledger as the roster would.
func (w *world) unload(m model, server placement.ServerID) {
	scales := w.scales()
	maps.DeleteFunc(m, func(c modelCopy, _ map[placement.SegmentID]bool) bool {
		e, _ := scales.Find(server, c.Ref)
		return c.server == server && scales.Weakest(e).Reach != Nowhere
	})
	w.revise(func(e *Entry) {
		for c := range m {
			if c.server == server && e.overlaps(c.Ref) {
				return
			}
		}
		if scales.Weakest(*e).Reach != Nowhere {
			e.Remove(server)
		}
	})
}

// randomVersion moves, drops, adds, renews and brings back segments in two tables at once, directly or by a switch.
func (w *world) randomVersion(random *rand.Rand, reverts bool) {
	var delta placement.Delta
	for _, table := range []string{"t", "u"}[:1+random.IntN(2)] {
		td := placement.TableDelta{Name: table}
		switches := random.IntN(4) == 0
		for _, i := range random.Perm(5)[:1+random.IntN(3)] {
			name := fmt.Sprint("s", i)
			old, exists := w.head.Table(table).Lookup(name)
			next := w.fresh(table, name)
			switch kind := random.IntN(5); {
			case kind == 0 && exists:
				td.Remove = append(td.Remove, name)
				continue
			case kind <= 2 && exists:
				next.ID = old.ID
			case kind == 3 && reverts:
				ids := w.ids[table+name]
				next.ID = ids[random.IntN(len(ids))]
			}
			for server := range placement.ServerID(registered) {
				switch random.IntN(5) {
				case 0, 1:
					next.Online = append(next.Online, server)
				case 2:
					next.Offline = append(next.Offline, server)
				}
			}
			if len(next.Online)+len(next.Offline) == 0 {
				next.Online, next.Offline = []placement.ServerID{external}, []placement.ServerID{1}
			}
			if !switches || next.ID != old.ID { // A segment that both generations have is the same in both.
				td.Put = append(td.Put, next)
			}
		}
		switch {
		case switches:
			td = w.stage(td)
		case random.IntN(15) == 0 && w.head.Table(table) != nil:
			td = placement.TableDelta{Name: table, Drop: true, Put: td.Put[:random.IntN(len(td.Put)+1)]}
		}
		delta.Tables = append(delta.Tables, td)
	}
	w.commit(false, delta.Tables...)
}

func (w *world) confirmAll() {
	tables := []placement.TableDelta{{Name: "t"}, {Name: "u"}}
	for i := range tables {
		for s := range w.head.Table(tables[i].Name).All() {
			s.Online, s.Offline = slices.Sorted(slices.Values(slices.Concat(s.Online, s.Offline))), nil
			tables[i].Put = append(tables[i].Put, s)
		}
	}
	w.commit(false, tables...)
}
