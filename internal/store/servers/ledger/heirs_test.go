package ledger

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/internal/store/servers/copies"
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
	defer func(was int) { maxNamed = was }(maxNamed)
	kept := 0
	for _, maxNamed = range []int{maxNamed, 1} {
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
					if c.server != away || m.mayGo(after, c, false) {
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

func TestTheHeirsOfAStreamStopChanging(t *testing.T) {
	const running, away = 0, 1
	w := newWorld(t)
	var live placement.Segment
	commit := func() {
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
	w.seal(&placement.Delta{Facts: []placement.Fact{absent.Edits()[0](w.head)}})
	for range maxHeirs {
		commit()
	}
	before := w.facts()
	if commit(); !maps.Equal(before, w.facts()) {
		t.Errorf("a commit changed %v to %v", before, w.facts())
	}
	for progress, safe := range map[Reach]bool{999: false, 1000: true} {
		reported := func(placement.SegmentID, bool, copies.Replicas) Reach { return progress }
		if v := NewScales(w.head, Within(copies.FleetOf(w.head), reported), nil).WeakestHeir(away); v.Safe() != safe {
			t.Errorf("at a progress of %d, the verdict is %+v", progress, v)
		}
	}
}
