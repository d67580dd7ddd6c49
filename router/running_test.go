package router

import (
	"slices"
	"testing"
	"time"
)

func TestKeepingTrackOfAnOrdinaryQueryAllocatesNothing(t *testing.T) {
	r, live := new(Router), liveJobs{}
	jobs := []*job{{}, {}, {}}
	allocations := testing.AllocsPerRun(100, func() {
		for _, j := range jobs {
			j.madeID = [16]byte{}
			live.add(j)
			r.requestID(j)
			j.timings(time.Millisecond)
		}
		for i, j := range jobs {
			live.remove(j)
			if len(live) != len(jobs)-1-i || slices.Contains(live, j) {
				t.Fatalf("job %d was not the one removed", i)
			}
		}
	})
	if allocations > 0 {
		t.Errorf("%v allocations", allocations)
	}
}
