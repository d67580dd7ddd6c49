package router

import (
	"time"

	"github.com/tidemark/tidemark/internal/protocol/datawire"
	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/scatter"
)

// keptCalls is the most requests to servers that an idle job keeps room for.
const keptCalls = 256

// runPhase is where a run's work is being done.
//
//	unstarted ─▶ scattering ─▶ [merging]
//	               ▲     ▼
//	         planning ◀─ awaitingPlanner
//
// A small run is planned and merged on the loop, and so never leaves scattering.
type runPhase uint8

const (
	unstarted       runPhase = iota
	scattering               // on the loop, which sends its requests and hears the replies
	awaitingPlanner          // nowhere: it is too large for the loop to plan
	planning                 // beside the loop, among worker.planning
	merging                  // beside the loop, in its last step, which may be long
)

// run is the work on the servers for a query. It serves its job's request and any that are
// seated with it, and goes on while one of them waits.
type run struct {
	phase   runPhase
	scatter *scatter.Run[int] // a result is an index into calls
	shared  datawire.Query    // what its requests to servers have in common

	stream *stream // nil unless its answer leaves as its results come

	heavy    bool // its requests leave a few at a time
	hurried  bool // its requests leave ahead of those of a flood
	balanced bool // its table wants an even spread, at any price

	starting bool          // worker.start is running, and timing it
	worked   time.Duration // on the loop since then

	calls     []call
	asked     int    // segments, in all of them
	paidIDs   int    // how many ids it has reserved memory for
	paidPlans int    // and how many bytes for what its requests keep
	paidMerge int    // and for its merge
	open      int    // calls that a server has yet to end
	unfetched []int  // calls whose parked results have yet to be asked for
	ended     int    // no call before this one is open, which spares a long stream a look at each
	bodies    []byte // the short results, end to end
	restarts  int    // of scatter, when the run last looked
	promised  int    // bytes of the results of first requests since then, here or on their way

	fetches, fetchedBytes int // of the parked results that are being read

	unmerged      []int // calls whose results are here, for the stock merge
	unmergedBytes int
	early         *earlyMerge // nil until there have been enough of those

	last  lastResult
	first firstRows // of its last merge, if its query has a First

	lead      lead
	noted     *placement.Snapshot // the last that lead was told of
	urgent    []urgency           // of the requests that wait for it, and have less time than it has
	accounted bool                // the metrics have it already, from a request that was answered early

	// clientGone, while the job is away, reports whether it has no client. stopped is set if the merge gave up for that.
	clientGone func() bool
	stopped    bool
}

// reset keeps only memory for the next run. No call may be open.
func (r *run) reset() {
	r.forgetMerged()
	for i := range r.calls {
		r.calls[i].drop()
	}
	clear(r.calls)
	if cap(r.calls) > keptCalls {
		r.calls, r.unmerged = nil, nil
	}
	*r = run{
		scatter: r.scatter, calls: r.calls[:0], unmerged: r.unmerged, bodies: emptied(r.bodies),
		shared: datawire.Query{Table: r.shared.Table[:0], Client: r.shared.Client[:0]},
	}
}
