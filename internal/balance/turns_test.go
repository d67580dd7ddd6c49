package balance

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/heat"
	"github.com/tidemark/tidemark/placement"
)

func TestMildPartitionsTakeTurnsAndAHotOneIsInEveryPlan(t *testing.T) {
	const partitions = 2 * mildInAPlan // So there are three turns.
	w, p := newWorld(t, plain(8)...), newPlanner()
	segments := make([]placement.Segment, partitions)
	for i := range segments {
		segments[i] = placement.Segment{Name: fmt.Sprint("g", i), End: 1, Partition: int32(i), Online: ring(8, 2)(i)}
	}
	w.put("t", segments...)
	w.set("t", "replicas=2")
	var second heat.Second
	for s := range w.head.Table("t").All() {
		each := 10 * time.Millisecond * time.Duration(1+99*ifSo(s.Partition == 0))
		server, _ := w.head.Server(s.Online[0])
		sample := heat.Sample{Table: "t", Place: placeOf(&s)}
		second.Reports = append(second.Reports, heat.Report{Server: server.Name, Workers: 1000, Each: each, Samples: []heat.Sample{sample, sample, sample}})
	}
	plan := func() (planned map[int32]bool) {
		p.Observe(w.head, time.Second)
		p.Feel(second)
		p.Next(500)
		planned = map[int32]bool{}
		for _, pt := range p.warm {
			if pt.turn.waited == 0 {
				planned[pt.number] = true
			}
		}
		return planned
	}
	if first := plan(); len(first) != partitions {
		t.Fatalf("the first plan has %d partitions", len(first))
	}
	seen := map[int32]bool{}
	for range 3 {
		planned := plan()
		if !planned[0] || len(planned) > mildInAPlan {
			t.Errorf("a plan has %d partitions; the hot one: %v", len(planned), planned[0])
		}
		maps.Copy(seen, planned)
	}
	w.edit(kill, 0, 1, 2)
	if inOutage := plan(); len(seen) != partitions || len(inOutage) != partitions {
		t.Errorf("three plans have %d partitions, and the first of an outage %d", len(seen), len(inOutage))
	}
}
