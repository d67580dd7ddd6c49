package scatter_test

import (
	"context"
	"testing"

	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
	"github.com/tidemark/tidemark/scatter"
)

func TestAQueryWithNoRangeAsksForAnyTime(t *testing.T) {
	f := newFleet(t, source(segment(1, 0)), noHedges)
	f.ask(scatter.Query{Query: plan.Query{Table: "events"}})
	if request := f.one(); request.Start != placement.NoStart || request.End != placement.NoEnd {
		t.Errorf("the server is asked for [%d, %d)", request.Start, request.End)
	}
}

type readUpTo int64

func (r readUpTo) StreamProgress() int64 { return int64(r) }

func TestDoIsCompleteOverAGrowingSegmentOnlyWithItsProgress(t *testing.T) {
	growing := placement.Segment{ID: 2, Name: "g", Start: placement.NoStart, End: placement.NoEnd, Growing: true, Online: []placement.ServerID{1}}
	for progress, want := range map[readUpTo]scatter.Status{700: scatter.Complete, 0: scatter.Refused} {
		send := func(_ context.Context, request scatter.Request) (readUpTo, ids, error) {
			if request.Server == 1 {
				return progress, nil, nil
			}
			return 0, nil, nil
		}
		c := scatter.New(source(segment(1, 0), growing), scatter.Config{})
		o, err := scatter.Do(t.Context(), c, all, send, func(readUpTo) {})
		if err != nil || o.Status != want || o.Progress != int64(progress) || (o.Message == "") != (want == scatter.Complete) {
			t.Errorf("with a progress of %d, got %+v, %v", progress, o, err)
		}
	}
}
