package roster

import (
	"iter"
	"slices"

	"github.com/tidemark/tidemark/internal/protocol/holdings"
	"github.com/tidemark/tidemark/placement"
)

// loadsAHold is about how many of a change's loads are dealt with in one hold of the lock. With more, small changes
// could not pass a large one. With a hold for each, a backlog of changes queues for the lock hundreds of times
// each, and the sequencer behind them. See journal/five-times-the-fleet.md.
const loadsAHold = 1024

// batches yields runs of waiters that have about [loadsAHold] loads between them.
func batches(waiters []*waiter) iter.Seq[[]*waiter] {
	return func(yield func([]*waiter) bool) {
		first, loads := 0, 0
		for i, w := range waiters {
			if loads += len(w.loads); loads < loadsAHold && i+1 < len(waiters) {
				continue
			}
			if !yield(waiters[first : i+1]) {
				return
			}
			first, loads = i+1, 0
		}
	}
}

// Reports returns a function like [Roster.Report]. It answers for the loads as of now, without the lock.
func (r *Roster) Reports(loads []Load) func(placement.ServerID, placement.SegmentID) holdings.Report {
	if len(loads) == 0 {
		return r.Report
	}
	known := make(map[replica]holdings.Report, len(loads))
	reports := make([]holdings.Report, min(len(loads), loadsAHold))
	for some := range slices.Chunk(loads, loadsAHold) {
		r.mu.Lock()
		for i, l := range some {
			reports[i] = r.reportOf(l.Server, l.Segment.ID)
		}
		r.mu.Unlock()
		for i, l := range some {
			known[replica{l.Server, l.Segment.ID}] = reports[i]
		}
	}
	return func(server placement.ServerID, id placement.SegmentID) holdings.Report {
		if report, ok := known[replica{server, id}]; ok {
			return report
		}
		return r.Report(server, id)
	}
}
