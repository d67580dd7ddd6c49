package router

// This file lists and cancels the queries under way. Each loop is asked for its own, so queries take no lock for it.

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/internal/netx/httpx"
)

// Statements are those that a [Front] has under way.
//
// Internal use only.
type Statements interface {
	Running() []client.QueryRecord
	// Cancel reports whether one had the id.
	Cancel(requestID string) bool
}

// liveJobs has the jobs that a loop has taken and not released, in no order.
type liveJobs []*job

func (l *liveJobs) add(j *job) {
	*l = append(*l, j)
	j.liveAt = len(*l)
}

func (l *liveJobs) remove(j *job) {
	if j.liveAt == 0 {
		return
	}
	jobs, last := *l, len(*l)-1
	jobs[j.liveAt-1], jobs[last].liveAt = jobs[last], j.liveAt
	jobs[last], *l, j.liveAt = nil, jobs[:last], 0
}

// asked returns the jobs that have been read and that a client waits for, oldest first. An empty id matches all.
func (w *worker) asked(id string) (jobs []*job) {
	for _, j := range w.live {
		if j.exchange != nil && j.request.phase != reading && (id == "" || string(w.router.requestID(j)) == id) {
			jobs = append(jobs, j)
		}
	}
	slices.SortFunc(jobs, func(a, b *job) int { return a.began.Compare(b.began) })
	return jobs
}

// onLoops returns what f gives on each loop that still runs.
func onLoops[T any](ctx context.Context, r *Router, f func(*worker) T) (all []T, _ error) {
	results, posted := make(chan T, len(r.workers)), 0
	for _, w := range r.workers {
		if w.Loop.Post(func() { results <- f(w) }) {
			posted++
		}
	}
	for range posted {
		select {
		case result := <-results:
			all = append(all, result)
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return all, nil
}

func (j *job) doing() string {
	switch {
	case j.request.phase == queued:
		return "waiting for the router"
	case j.request.phase == seated:
		return "waiting for an identical query"
	case j.run.phase == awaitingPlanner, j.run.phase == planning:
		return "planning"
	case j.run.phase == merging:
		return "merging"
	case j.firstByte > 0:
		return "streaming to its client"
	case j.scatter.Snapshot() == nil:
		return "waiting for its version"
	}
	return "waiting for servers"
}

func (r *Router) serveQueries(w http.ResponseWriter, req *http.Request) {
	id := req.URL.Query().Get("request_id")
	loops, err := onLoops(req.Context(), r, func(w *worker) (own client.Queries) {
		jobs := w.asked(id)
		own.Unlisted = max(0, len(jobs)-listedRecords)
		for _, j := range jobs[:len(jobs)-own.Unlisted] {
			record := j.describe()
			record.Doing, record.Timings.Total = j.doing(), j.age().Microseconds()
			own.Running = append(own.Running, record)
		}
		return own
	})
	if err != nil {
		httpx.Error(w, http.StatusServiceUnavailable, err)
		return
	}
	all := client.Queries{SlowAfterMS: r.cfg.SlowAfter.Milliseconds(), Running: []client.QueryRecord{}, Slow: []client.QueryRecord{}}
	for _, own := range loops {
		all.Running, all.Unlisted = append(all.Running, own.Running...), all.Unlisted+own.Unlisted
	}
	if statements := r.cfg.Front.Statements; statements != nil {
		for _, record := range statements.Running() {
			if record.Router = r.cfg.Name; id == "" || record.RequestID == id {
				all.Running = append(all.Running, record)
			}
		}
	}
	slices.SortFunc(all.Running, func(a, b client.QueryRecord) int { return b.At.Compare(a.At) })
	extra := max(0, len(all.Running)-listedRecords)
	all.Running, all.Unlisted = all.Running[extra:], all.Unlisted+extra
	for _, record := range r.slow.newest(keptRecords) {
		if len(all.Slow) < listedRecords && (id == "" || record.RequestID == id) {
			all.Slow = append(all.Slow, *record)
		}
	}
	httpx.JSON(w, http.StatusOK, all)
}

// awayPause is how soon a cancel looks again at a job whose step runs beside its loop, and so cannot be touched.
const awayPause = 5 * time.Millisecond

func (r *Router) serveCancel(w http.ResponseWriter, req *http.Request) {
	id := req.URL.Query().Get("request_id")
	if id == "" {
		httpx.Error(w, http.StatusBadRequest, errors.New("request_id is required"))
		return
	}
	type progress struct{ cancelled, away bool }
	found := r.cfg.Front.Statements != nil && r.cfg.Front.Statements.Cancel(id)
	for again := true; again; {
		loops, err := onLoops(req.Context(), r, func(w *worker) (p progress) {
			for _, j := range w.asked(id) {
				if j.away() {
					p.away = true
				} else {
					w.cancel(j)
					p.cancelled = true
				}
			}
			return p
		})
		if err != nil {
			httpx.Error(w, http.StatusServiceUnavailable, err)
			return
		}
		found = found || slices.ContainsFunc(loops, func(p progress) bool { return p.cancelled })
		again = slices.ContainsFunc(loops, func(p progress) bool { return p.away }) && backoff.Sleep(req.Context(), awayPause)
	}
	if found {
		r.cfg.Logger.Info("query cancelled", "request_id", id, "by", req.RemoteAddr)
	}
	httpx.JSON(w, http.StatusOK, map[string]bool{"cancelled": found})
}

// cancel refuses one job. Those that wait for its run were not cancelled, so they start again.
func (w *worker) cancel(j *job) {
	w.handOut(j, false)
	j.stand()
	w.endWait(j)
	j.fallback = nil
	j.scatter.Refuse(cancelled, "")
	if j.running() {
		w.advance(j)
	} else {
		w.answer(j)
	}
}
