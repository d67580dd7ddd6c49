package balance

import (
	"fmt"
	"testing"

	"github.com/tidemark/tidemark/internal/heat"
	"github.com/tidemark/tidemark/placement"
)

func growing(name string, partition int32, on ...serverID) placement.Segment {
	return placement.Segment{Name: name, Growing: true, Start: placement.NoStart, End: placement.NoEnd, Partition: partition, Online: on}
}

func (w *world) growingOn(name string) string {
	s, _ := w.head.Table("t").Lookup(name)
	return fmt.Sprint(s.Online, s.Offline)
}

func TestGrowingSegmentsAreRepairedButNotLevelled(t *testing.T) {
	w := newWorld(t, plain(4)...)
	for i := range 200 {
		w.put("t", growing(fmt.Sprint("live", i), int32(i), ring(4, 2)(i)...))
	}
	w.set("t", "replicas=2")
	w.join("")
	w.settle()
	w.want("+0 -0 [100 100 100 100 0]")
	w.edit(drain, 0)
	w.settle()
	if w.added != 100 || w.weights()[0] != 0 {
		t.Errorf("a drain added %d and left %v", w.added, w.weights())
	}
}

func TestTheWorkOfAGrowingSegmentCopiesNothing(t *testing.T) {
	w, p := grouped(t, "", plain(12)...), newPlanner()
	w.put("t", growing("live", 0, 0, 4))
	live, _ := w.head.Table("t").Lookup("live")
	w.heat = func() heat.Second {
		second := w.reports(demand{workers: 16, newest: 1})
		for _, report := range second.Reports {
			for i := range report.Samples {
				report.Samples[i].Place = placeOf(&live)
			}
		}
		return second
	}
	for range 60 {
		w.round(500, p)
	}
	if w.added > 0 {
		t.Errorf("it copied %d", w.added)
	}
}

func TestAHotPartitionsGrowingSegmentIsCopiedOnlyUnderStrictGroups(t *testing.T) {
	for _, policy := range []string{"balanced", "strict_groups"} {
		w := newWorld(t, plain(12)...)
		w.fill("t", 40, func(i int) []serverID { return []serverID{serverID(i % 4), serverID(4 + i%4)} })
		w.put("t", growing("live", 0, 0, 4))
		w.set("t", "replicas=2 policy="+policy)
		w.fill("other", 2400, ring(12, 1))
		w.endure(demand{workers: 16, newest: 10}, 60, newPlanner())
		if stays := w.growingOn("live") == "[0 4] []"; w.fewest(10) < 3 || stays != (policy == "balanced") {
			t.Errorf("under %s it is on %s, and the others on %d servers", policy, w.growingOn("live"), w.fewest(10))
		}
	}
}
