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
