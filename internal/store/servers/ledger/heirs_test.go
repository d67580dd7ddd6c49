package ledger

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/internal/store/servers/copies"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

func TestTheLedgerIsBoundedWhileWritersNameADeadServer(t *testing.T) {
	const running, dead = 0, 1
	w := newWorld(t)
	w.seal(&placement.Delta{Servers: []placement.Server{{ID: dead, Name: "b"}}})
	var last []string
	bytesAfter := func(compactions int) int {
		for range compactions {
			s := w.fresh("t", fmt.Sprint("s", w.nextID), running)
			s.Offline = []placement.ServerID{dead}
			w.commit(false, placement.TableDelta{Name: "t", Put: []placement.Segment{s}, Remove: last})
			last = []string{s.Name}
		}
		// Only a server's report ends its entries.
		w.revise(func(e *Entry) {
			if slices.Contains(e.Servers, running) {
				e.Remove(running)
			}
		})
		return len(fmt.Sprint(w.facts()))
	}
	for range 3 {
		if size := bytesAfter(2 * maxEnded); size > 200 {
			t.Fatalf("the ledger has %d bytes", size)
		}
	}
	if !w.mayRetire(dead) {
		t.Error("the server may not be retired, though every segment is confirmed")
	}
	heir, _ := w.head.Table("t").Lookup(last[0])
	heir.Online, heir.Offline = nil, []placement.ServerID{running, dead}
	w.commit(false, placement.TableDelta{Name: "t", Put: []placement.Segment{heir}})
	if w.mayRetire(dead) || w.mayUnload(dead, Ref{Table: "t", Name: "s0", ID: 1}) {
		t.Error("its first copy may go, though the last of its successors is lost")
	}
}

func TestACopyThatIsWrittenOffStaysWheneverThePlainModelKeepsIt(t *testing.T) {
	const away = 0
	defer func(named, heirs, spans int) { maxNamed, maxHeirs, maxSpans = named, heirs, spans }(maxNamed, maxHeirs, maxSpans)
	kept := 0
	for _, limits := range [][3]int{{maxNamed, maxHeirs, maxSpans}, {1, maxHeirs, maxSpans}, {maxNamed, 1, 2}} {
		maxNamed, maxHeirs, maxSpans = limits[0], limits[1], limits[2]
		for seed := range uint64(*seeds) {
			w, m, random := newWorld(t), model{}, rand.New(rand.NewPCG(seed, 1))
			for range 40 {
				before := w.listed()
				w.randomVersion(random, true)
				after := w.listed()
				m.follow(before, after)
				w.revise(func(e *Entry) {
					if e.Has(away) && random.IntN(2) == 0 {
						e.WriteOff(away)
					}
				})
				w.unload(m, placement.ServerID(1+random.IntN(registered-1)))
				for c := range m {
					if c.server != away || m.mayGo(after, c, true) {
						continue
					}
					// Its own segment, brought back and confirmed, has all its rows.
					own := model{c: {c.ID: true}}
					back := after[c.ID].ID != 0 && own.mayGo(after, c, false)
					if kept++; !back && w.mayUnload(away, c.Ref) || w.mayRetire(away) {
						t.Fatalf("with seed %d, the ledger lets %+v go, whose successors are %v: %v", seed, c, m[c], w.facts())
					}
				}
			}
		}
	}
	if kept < *seeds {
		t.Errorf("the histories ask too little: %d copies had to stay", kept)
	}
}

// outliveGrowingCopy has a server lose a growing copy, and commits its stream until the heirs have no names.
func (w *world) outliveGrowingCopy(running, away placement.ServerID) (commit func()) {
	var live placement.Segment
	commit = func() {
		td := placement.TableDelta{Name: "t"}
		if live.Growing {
			td.Remove = []string{live.Name}
		}
		live = w.fresh("t", fmt.Sprint("live", w.nextID), running)
		live.Growing = true
		td.Put = []placement.Segment{live, w.fresh("t", fmt.Sprint("file", w.nextID), running)}
		w.commit(false, td)
		w.revise(func(e *Entry) { e.Remove(running) })
	}
	commit()
	absent := Heirs{}
	absent.AddAbsent(away, RefOf("t", &live), 1000)
	w.record(absent)
	for range maxHeirs {
		commit()
	}
	return commit
}

func TestAServerThatLostAStreamLongAgoIsRetiredWhileANewerSegmentIsDown(t *testing.T) {
	const running, away = 0, 1
	w := newWorld(t)
	down := func(name string) {
		s := w.fresh("t", name)
		s.Offline = []placement.ServerID{running}
		w.commit(false, placement.TableDelta{Name: "t", Put: []placement.Segment{s}})
	}
	down("older")
	if w.outliveGrowingCopy(running, away); !w.mayRetire(away) {
		t.Error("an older segment bars it")
	}
	down("newer")
	testkit.KnownBug(t, "a server is not retired, for a segment that has none of its rows", !w.mayRetire(away))
}

func TestTheHeirsOfAStreamStopChanging(t *testing.T) {
	const running, away = 0, 1
	w := newWorld(t)
	commit := w.outliveGrowingCopy(running, away)
	before := w.facts()
	if commit(); !maps.Equal(before, w.facts()) {
		t.Errorf("a commit changed %v to %v", before, w.facts())
	}
	for progress, safe := range map[Reach]bool{999: false, 1000: true} {
		reported := func(placement.SegmentID, bool, copies.Replicas) Reach { return progress }
		if v := NewScales(w.head, Within(copies.FleetOf(w.head), reported)).WeakestHeir(away); v.Safe() != safe {
			t.Errorf("at a progress of %d, the verdict is %+v", progress, v)
		}
	}
}

func (w *world) record(all Heirs) {
	var d placement.Delta
	for _, edit := range all.Edits() {
		d.Facts = append(d.Facts, edit(w.head))
	}
	w.seal(&d)
}

func TestOnlyItsOwnRowsBarAServerThatLostADisk(t *testing.T) {
	const running, wiped = 0, 1
	w := newWorld(t)
	td, absent, own := placement.TableDelta{Name: "t"}, Heirs{}, map[string]bool{}
	for i := range 8 * maxHeirs {
		s := w.fresh("t", fmt.Sprint("s", i), running)
		s.Growing = i < 2
		if own[s.Name] = i%2 == 0; own[s.Name] {
			absent.AddAbsent(wiped, RefOf("t", &s), map[bool]Reach{true: 1000}[s.Growing])
		}
		td.Put = append(td.Put, s)
	}
	w.commit(false, td)
	w.record(absent)
	if edits := absent.Missing(w.head); len(edits) > 0 {
		t.Error("a server that keeps losing the same copies would keep writing them")
	}
	for _, old := range td.Put[:4*maxHeirs] {
		next := w.fresh("t", "after "+old.Name, running)
		next.Growing, own[next.Name] = old.Growing, own[old.Name]
		w.commit(false, placement.TableDelta{Name: "t", Remove: []string{old.Name}, Put: []placement.Segment{next}})
		w.revise(func(e *Entry) { e.Remove(running) })
	}
	for s := range w.head.Table("t").All() {
		allBut := func(id placement.SegmentID, _ bool, _ copies.Replicas) Reach {
			return map[bool]Reach{true: Nowhere, false: Whole}[id == s.ID]
		}
		if v := NewScales(w.head, allBut).WeakestHeir(wiped); v.Safe() == own[s.Name] {
			t.Fatalf("while %q is down, the verdict is %+v", s.Name, v)
		}
	}
}
