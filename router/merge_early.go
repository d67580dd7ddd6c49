package router

import (
	"context"
	"slices"
	"time"

	"github.com/tidemark/tidemark/scatter"
)

// A run merges the results that are sure to count while it waits for the rest, and lets each go. Its
// memory then follows its groups, however many servers send them. See journal/merging-on-arrival.md.
//
//	arrived ─▶ unmerged ─┬─ counted ───▶ a step beside the loop ─▶ the early merge ─▶ writeResults
//	              ▲      ├─ discarded ─▶ dropped                         │
//	              └──────┴─ undecided                a restart drops it ◀┘

// leastStep is the fewest bytes of results that are worth a step.
const leastStep = 1 << 20

// earlyMerge is what a run has merged so far. Its scratch belongs to the step under way, and the rest to the loop.
type earlyMerge struct {
	scratch *scratch
	wanted  context.Context // ends once the run has no use for it, and the job may be another query's
	end     context.CancelFunc
	job     *job
	results int // that it has been given
	busy    int // bytes of those that a step is merging, or 0
}

// unmergedShare is how many bytes of results a run may hold before it must merge them.
func (r *Router) unmergedShare() int { return int(r.cfg.Memory / 8) }

// mayBeginEarly is false while other queries hold much memory, unless the run has too many results to keep. Groups
// can be several times the size of their results, so a burst may fit only if its merges are made one after another.
func (j *job) mayBeginEarly() bool {
	share := j.router.unmergedShare()
	return j.unmergedBytes+j.fetchedBytes >= share || j.router.memory.Used()-j.reserved < int64(share)
}

// mergeEarly begins a step, if none is under way and there is enough for one.
func (w *worker) mergeEarly(j *job) {
	if j.unmergedBytes < leastStep || j.stepping() || j.early == nil && !j.mayBeginEarly() {
		return
	}
	var results []result
	size := 0
	j.unmerged = slices.DeleteFunc(j.unmerged, func(token int) bool {
		c := &j.calls[token]
		fate := j.scatter.Fate(c.ticket)
		if fate == scatter.Undecided {
			return false
		}
		j.unmergedBytes -= c.size
		if fate == scatter.Discarded {
			j.dropResult(c)
			return true
		}
		results, size = append(results, c.result), size+c.size
		c.result, c.merged = result{}, true
		return true
	})
	if len(results) == 0 {
		return
	}
	if j.early == nil {
		j.early = &earlyMerge{scratch: w.router.asidePool.scratch(), job: j}
		j.early.wanted, j.early.end = context.WithCancel(w.running)
		j.early.scratch.merger.Begin(j.spec)
	}
	j.early.results += len(results)
	j.early.busy = size
	go j.early.step(results, j.query.Table, j.timeout())
}

func (r *run) stepping() bool { return r.early != nil && r.early.busy > 0 }

// step runs beside the loop.
func (e *earlyMerge) step(results []result, table string, timeout time.Duration) {
	j, s := e.job, e.scratch
	var took time.Duration
	var err error
	ctx, cancel := context.WithTimeout(e.wanted, timeout)
	leave := j.router.asidePool.enterToMerge(ctx, table)
	cancel()
	if leave != nil {
		began := time.Now()
		s.merger.Pace(s.yield, e)
		for i := range results {
			err = s.merger.Add(results[i].whole(s.yield))
		}
		took = time.Since(began)
		leave()
	}
	held := 0
	for i := range results {
		held += heldToMerge(results[i].size)
		results[i].drop()
	}
	j.worker.Loop.Post(func() {
		if e.wanted.Err() != nil {
			return
		}
		e.busy = 0
		j.unreserve(held)
		j.worker.chargeAside(j, took)
		j.worker.touch(j)
		if leave == nil {
			j.refuseForLoad(shortOfPlanners)
		} else if err != nil {
			j.refuseResults(err)
		}
	})
}

// Reserve implements merge.Budget for a step. A job's memory is the loop's to count, and is seldom asked for.
func (e *earlyMerge) Reserve(bytes int) bool {
	if bytes == 0 {
		return e.wanted.Err() == nil
	}
	granted := make(chan bool, 1)
	e.job.worker.Loop.Post(func() { granted <- e.wanted.Err() == nil && e.job.reserveForMerge(bytes) })
	select {
	case ok := <-granted:
		return ok
	case <-e.wanted.Done():
		return false
	}
}

// forgetMerged drops the early merge, and stops any step of it.
func (r *run) forgetMerged() {
	if r.early != nil {
		r.early.end()
	}
	if r.stepping() { // The step may read its short results for a moment more, so no others may take their place.
		r.bodies = nil
	}
	r.early, r.unmerged, r.unmergedBytes = nil, r.unmerged[:0], 0
}
