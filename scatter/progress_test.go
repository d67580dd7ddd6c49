package scatter_test

import (
	"testing"

	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/scatter"
)

func (f *fleet) progressed(request scatter.Request, progress int64) {
	f.Reported(f.now, request.Ticket, request.IDs, nil, &scatter.Report{Load: idle, Progress: progress})
}

func TestProgressIsTheLeastOfTheRepliesAndNeverInTheFuture(t *testing.T) {
	for _, test := range [][3]int64{{0, 0, 0}, {0, 700, 700}, {700, 0, 700}, {700, 600, 600}, {600, 700, 600}, {5000, 0, 1000}} {
		f := newFleet(t, source(segment(1, 0), segment(2, 1)), noHedges)
		for i, request := range f.ask(all).requests() {
			f.progressed(request, test[i])
		}
		if got := f.Outcome().Progress; got != test[2] {
			t.Errorf("replies with %v gave %d at 1000, want %d", test[:2], got, test[2])
		}
	}
}

func TestAHedgeThatLostAddsNothingToProgress(t *testing.T) {
	f := newFleet(t, source(segment(1, 0, 1), segment(2, 0, 2)), scatter.Config{})
	var first []scatter.Request
	for try := 0; len(first) != 1 && try < 1000; try++ {
		first = f.ask(all).requests()
	}
	var hedges []scatter.Request
	for len(hedges) == 0 && !f.Done() {
		f.now = f.Wake()
		f.Tick(f.now)
		hedges = f.requests()
	}
	f.progressed(hedges[0], 100)
	f.progressed(first[0], 900)
	if o := f.Outcome(); len(hedges) != 2 || o.Status != scatter.Complete || o.Progress != 900 {
		t.Errorf("after %d hedges got %+v, want a progress of 900", len(hedges), o)
	}
}

func TestOnlyAReplyThatCoversAGrowingSegmentNeedsProgress(t *testing.T) {
	growing := placement.Segment{ID: 3, Name: "g", Start: placement.NoStart, End: placement.NoEnd, Growing: true, Online: []placement.ServerID{1}}
	f := newFleet(t, source(segment(1, 0), segment(2, 1), growing), noHedges)
	for _, request := range f.ask(all).requests() {
		if got := f.NeedsProgress(request.Ticket, nil); got != (request.Server == 1) || f.NeedsProgress(request.Ticket, ids{3}) {
			t.Errorf("got %v for the segments %v", got, request.IDs)
		}
	}
}
