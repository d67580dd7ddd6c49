package scatter_test

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

func TestAStrictRequestNamesEverySegmentOfItsPartitionsOnce(t *testing.T) {
	const count = 9000 // Several batches of a scan.
	partitionOf := func(id placement.SegmentID) int32 { return int32(id%4) - 1 }
	var segments []placement.Segment
	for id := range placement.SegmentID(count) {
		s := segment(id, 0, 1, 2)
		s.Partition = partitionOf(id)
		segments = append(segments, s)
	}
	m := new(memory).commit(placement.TableDelta{Put: segments, Settings: placement.Attrs{plan.SettingPolicy: plan.StrictGroups}})
	rapid.Check(t, func(t *rapid.T) {
		q := all
		q.Start = rapid.Int64Range(0, count-1).Draw(t, "start")
		q.End = rapid.Int64Range(q.Start+1, count).Draw(t, "end")
		d := start(t, m, q)
		requests := d.requests()
		d.Fail(d.now, requests[0].Ticket)
		for _, request := range append(requests, d.requests()...) {
			read := map[int32]bool{}
			var want ids
			for _, id := range request.IDs {
				if p := partitionOf(id); p == placement.NoPartition {
					want = append(want, id)
				} else {
					read[p] = true
				}
			}
			for _, s := range segments {
				if read[s.Partition] {
					want = append(want, s.ID)
				}
			}
			got := slices.Concat(request.IDs, request.Needs)
			slices.Sort(got)
			if slices.Sort(want); !slices.Equal(got, want) {
				t.Fatalf("%d ids and %d needs, for %d segments", len(request.IDs), len(request.Needs), len(want))
			}
		}
	})
}
