package ledger

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/placement"
)

func (w *world) many(prefix string, n int) []placement.Segment {
	all := make([]placement.Segment, n)
	for i := range all {
		w.nextID++
		all[i] = placement.Segment{ID: w.nextID, Name: fmt.Sprint(prefix, i), Start: int64(i), End: int64(i + 1), Online: []placement.ServerID{0, 1, placement.ServerID(2 + i%2)}}
	}
	return all
}

// stageAnew fills a table, and stages as many other segments in their place.
func (w *world) stageAnew(n int) (old, next []placement.Segment) {
	old, next = w.many("old", n), w.many("new", n)
	w.commit(false, placement.TableDelta{Name: "t", Put: old})
	w.commit(false, placement.TableDelta{Name: placement.StagedName("t"), Put: next})
	return old, next
}

func TestALargeSwitchIsASmallVersionThatGuardsEveryCopy(t *testing.T) {
	w := newWorld(t)
	old, next := w.stageAnew(20_000)
	if encoded, err := w.commit(false, placement.TableDelta{Name: "t", Take: true}).AppendBinary(nil); err != nil || len(encoded) > 250 {
		t.Fatalf("the switch has %d bytes: %v", len(encoded), err)
	}
	if !w.mayUnload(0, RefOf("t", &old[7])) || !w.mayRetire(3) {
		t.Fatal("copies are kept, though every successor is confirmed")
	}
	lost := next[12345]
	lost.Online, lost.Offline = nil, lost.Online
	w.commit(false, placement.TableDelta{Name: "t", Put: []placement.Segment{lost}})
	if w.mayUnload(0, RefOf("t", &old[7])) || w.mayRetire(3) {
		t.Fatal("copies may go, though a successor is lost")
	}
}

func BenchmarkRecordASwitchOf400000Segments(b *testing.B) {
	w := newWorld(b)
	w.stageAnew(400_000)
	var d *placement.Delta
	for b.Loop() {
		d = Record(w.head, &placement.Delta{Tables: []placement.TableDelta{{Name: "t", Take: true}}}, false)
	}
	w.seal(d)
	encoded, _ := d.AppendBinary(nil)
	b.ReportMetric(float64(len(encoded)), "bytes/version")
}

func BenchmarkSealAMove(b *testing.B) {
	for _, recorded := range []bool{false, true} {
		b.Run(fmt.Sprint("recorded=", recorded), func(b *testing.B) {
			w := newWorld(b)
			all := w.many("segment-", 100_000)
			w.commit(false, placement.TableDelta{Name: "t", Put: all})
			move := func(s placement.Segment) placement.TableDelta {
				s.Online = []placement.ServerID{0, 2, 3}
				return placement.TableDelta{Name: "t", Put: []placement.Segment{s}}
			}
			for _, s := range all[:1800] { // A grace period at 60 moves a second.
				w.commit(false, move(s))
			}
			var encoded []byte
			for b.Loop() {
				d := &placement.Delta{Tables: []placement.TableDelta{move(all[5000])}}
				if recorded {
					d = Record(w.head, d, false)
				}
				if _, err := w.head.Seal(d); err != nil {
					b.Fatal(err)
				}
				encoded, _ = d.AppendBinary(encoded[:0])
			}
			b.ReportMetric(float64(len(encoded)), "bytes/version")
		})
	}
}

func TestExternalServersLeaveNothingOnRecord(t *testing.T) {
	w := newWorld(t)
	for i := range 20 {
		w.commit(i%2 == 0, placement.TableDelta{Name: "t", Put: []placement.Segment{w.fresh("t", "s", external)}})
	}
	if left := w.facts(); len(left) > 0 {
		t.Fatalf("the ledger has %v", left)
	}
}

func TestForceWaivesOnlyTheSegmentsThatItLeavesToExternalServers(t *testing.T) {
	w := newWorld(t)
	put := func(force bool, s placement.Segment, online ...placement.ServerID) {
		s.Online = online
		w.commit(force, placement.TableDelta{Name: "t", Put: []placement.Segment{s}})
	}
	forced, other := w.fresh("t", "forced"), w.fresh("t", "other")
	for _, s := range []placement.Segment{forced, other} {
		put(false, s, 0)
		put(false, s, 1)
		put(s.ID == forced.ID, s, external)
	}
	// The waiver outlasts the copy that it was given for.
	w.revise(func(e *Entry) { e.Remove(1) })
	if !w.mayUnload(0, RefOf("t", &forced)) || w.mayUnload(0, RefOf("t", &other)) {
		t.Fatalf("the ledger has %v", w.facts())
	}
}

func TestADeadServersGrowingCopyInheritsNoSuccessorsWithoutBound(t *testing.T) {
	w := newWorld(t)
	growing := func(n int, server placement.ServerID) placement.Segment {
		s := w.fresh("t", fmt.Sprint("growing", n), server)
		s.Growing = true
		return s
	}
	w.commit(false, placement.TableDelta{Name: "t", Put: []placement.Segment{growing(0, 0)}})
	w.seal(&placement.Delta{Servers: []placement.Server{{ID: 0, Name: "a"}}})
	for n := range 100 {
		w.commit(false, placement.TableDelta{Name: "t", Remove: []string{fmt.Sprint("growing", n)}, Put: []placement.Segment{w.fresh("t", fmt.Sprint("sealed", n), 1), growing(n+1, 1)}})
		w.revise(func(e *Entry) { e.Remove(1) })
	}
	if left := fmt.Sprint(w.facts()); len(left) > 300 {
		t.Fatalf("the ledger has %s", left)
	}
	for _, name := range []string{"sealed0", "sealed1", "sealed99"} {
		s, _ := w.head.Table("t").Lookup(name)
		for range 2 {
			s.Online, s.Offline = s.Offline, s.Online
			if w.commit(false, placement.TableDelta{Name: "t", Put: []placement.Segment{s}}); w.mayRetire(0) != (len(s.Online) > 0) {
				t.Errorf("with %s online on %v, may the server be retired? %t", name, s.Online, w.mayRetire(0))
			}
		}
	}
}

func TestARevertLeavesNoCopyBothListedAndLeaving(t *testing.T) {
	w := newWorld(t)
	a, b := w.fresh("t", "a", 0), w.fresh("t", "b", 1)
	w.commit(false, placement.TableDelta{Name: "t", Put: []placement.Segment{a}})
	w.commit(false, placement.TableDelta{Name: "t", Remove: []string{"a"}, Put: []placement.Segment{b}})
	w.commit(false, placement.TableDelta{Name: "t", Remove: []string{"b"}, Put: []placement.Segment{a}})
	if left := slices.Collect(On(w.head, 0)); len(left) > 0 || !w.mayUnload(1, RefOf("t", &b)) {
		t.Fatalf("the ledger has %v", w.facts())
	}
}

func TestTheFirstEntriesCoverWhatThePreviousReleaseHadAtStake(t *testing.T) {
	for name, c := range map[string]struct {
		labels                 placement.Attrs
		segment                placement.Segment
		retires, afterRollCall []bool
	}{
		"a confirmed segment": {nil, placement.Segment{Online: []placement.ServerID{1}}, []bool{true, true}, []bool{true, true}},
		"an external one":     {nil, placement.Segment{Online: []placement.ServerID{2}}, []bool{false, false}, []bool{true, true}},
		"an unconfirmed one":  {nil, placement.Segment{Offline: []placement.ServerID{1}}, []bool{false, false}, []bool{true, true}},
		"a labelled one":      {placement.Attrs{lastLabel: "3 6-9"}, placement.Segment{Online: []placement.ServerID{2}}, []bool{false, false}, []bool{false, true}},
	} {
		t.Run(name, func(t *testing.T) {
			w := &world{t: t, head: placement.Empty(0)}
			c.segment.ID, c.segment.Name, c.segment.End = 7, "s", 1
			w.seal(&placement.Delta{
				Servers: []placement.Server{{Name: "a", Attrs: c.labels}, {ID: 1, Name: "b", Alive: true}, {ID: 2, Name: "x", External: true}},
				Tables:  []placement.TableDelta{{Name: "t", Put: []placement.Segment{c.segment}}},
			})
			w.seal(&placement.Delta{Facts: append(Open(w.head, 2), SinceUpgrade.Fact())})
			if got := []bool{w.mayRetire(0), w.mayRetire(1)}; !slices.Equal(got, c.retires) {
				t.Fatalf("the entries let the servers retire: %v", got)
			}
			w.seal(&placement.Delta{Facts: []placement.Fact{NotDue.Fact()}})
			if got := []bool{w.mayRetire(0), w.mayRetire(1)}; !slices.Equal(got, c.afterRollCall) {
				t.Fatalf("after the roll call, the entries let the servers retire: %v", got)
			}
		})
	}
}
