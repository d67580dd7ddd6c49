package ledger

import (
	"fmt"
	"testing"

	"github.com/tidemark/tidemark/placement"
)

// Every server of a large fleet has lost its disk once, and writers go on compacting.
func BenchmarkACompactionAmongManyHeirs(b *testing.B) {
	const servers, each, first = 3000, 1000, external + 1
	w := newWorld(b)
	var fleet placement.Delta
	for id := range placement.ServerID(servers) {
		fleet.Servers = append(fleet.Servers, placement.Server{ID: first + id, Name: fmt.Sprint("server", id), Alive: true})
	}
	w.seal(&fleet)
	absent := Heirs{}
	for id := range placement.SegmentID(servers * each) {
		absent.AddAbsent(first+placement.ServerID(id%servers), Ref{Table: "t", Name: fmt.Sprint("s", id), ID: id + 1}, 0)
	}
	w.record(absent)
	listed := placement.TableDelta{Name: "t"}
	for w.nextID = servers * each / 2; len(listed.Put) < 1000; {
		listed.Put = append(listed.Put, w.fresh("t", fmt.Sprint("s", w.nextID), 0))
	}
	w.commit(false, listed)
	w.nextID = servers * each

	written := 0
	for i := 0; b.Loop(); i++ {
		old := &listed.Put[i%len(listed.Put)]
		next := w.fresh("t", fmt.Sprint("s", w.nextID), 0)
		w.commit(false, placement.TableDelta{Name: "t", Remove: []string{old.Name}, Put: []placement.Segment{next}})
		*old = next
		var revision placement.Delta
		for _, edit := range Revise(w.head, func(e *Entry) { e.Remove(0) }) {
			f := edit(w.head)
			revision.Facts = append(revision.Facts, f)
			written += len(f.Key) + len(f.Value)
		}
		w.seal(&revision)
	}
	b.ReportMetric(float64(written)/float64(b.N), "logged-B/op")
	b.ReportMetric(float64(len(fmt.Sprint(w.facts()))), "kept-B")
}

// A lease has kept ten refreshes of a table, of 500 segments to a change. The copies then go in four waves.
func BenchmarkTheEndOfALongLease(b *testing.B) {
	for _, names := range []int{1000, 4000, 20_000} {
		b.Run(fmt.Sprint("copies=", 10*names), func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				w := newWorld(b)
				w.refreshAll(names, 500, 11)
				b.StartTimer()
				for wave := range placement.SegmentID(4) {
					w.unloadAll(func(id placement.SegmentID) bool { return id%4 == wave })
				}
				if left := len(w.facts()); left > 0 {
					b.Fatalf("%d facts are left", left)
				}
			}
		})
	}
}

// refreshAll gives each of so many names other data, so many times.
func (w *world) refreshAll(names, aChange, times int) {
	for first := 0; first < names*times; first += aChange {
		change := placement.TableDelta{Name: "t"}
		for i := range aChange {
			change.Put = append(change.Put, w.fresh("t", fmt.Sprint("s", (first+i)%names), 0))
		}
		w.commit(false, change)
	}
}

// unloadAll weighs some of server 0's copies, and commits one revision without those that are safe.
func (w *world) unloadAll(chosen func(placement.SegmentID) bool) {
	scales := w.scales()
	var revision placement.Delta
	for _, edit := range Revise(w.head, func(e *Entry) {
		if chosen(e.ID) && scales.Weakest(*e).Safe() {
			e.Remove(0)
		}
	}) {
		revision.Facts = append(revision.Facts, edit(w.head))
	}
	w.seal(&revision)
}
