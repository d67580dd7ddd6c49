package router

import (
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/pace"
	"github.com/tidemark/tidemark/internal/query/front"
	"github.com/tidemark/tidemark/plan"
)

const (
	// longRoute is the most segments in a route that is written out before it is sent. A router
	// with little memory for queries allows one for each memoryASegment bytes of that.
	longRoute, memoryASegment = 1 << 19, 256
	// perPlanned is a plan's memory for each segment, which is less than half of a usual name's.
	perPlanned = 16
)

// routeWriter writes a long route's names only as fast as its client takes them. Until
// then it holds the plan, whose names are still the snapshot's.
type routeWriter struct {
	scratch *scratch
	ctx     context.Context // ends once the client has gone
	x       *front.Exchange
	// spare has the one buffer that is not being written to, unless that is with the client.
	spare  chan []byte
	waited time.Duration
}

// keepPlan takes a route's plan out of the scratch that it was made in, if it is long, and reports whether it was.
func (j *job) keepPlan(s *scratch) bool {
	if int64(s.plan.Matched) <= min(longRoute, j.router.cfg.Memory/memoryASegment) || j.scatter.Refusal() != "" || !j.scatter.Answerable() {
		return false
	}
	if j.reserve(perPlanned * s.plan.Matched) {
		j.route = &routeWriter{scratch: &scratch{plan: s.plan, yield: pace.Yield}, spare: make(chan []byte, 1)}
		s.plan = plan.Plan{}
	}
	return true
}

// answerLongRoute sends the verdict, and then has the plan written beside the loop.
func (w *worker) answerLongRoute(j *job) {
	r, x := j.route, j.exchange
	w.verdict.Reset()
	if code := w.router.judge(&w.verdict, j); code != http.StatusOK {
		x.Reply(code, w.verdict.Buf, closing)
		w.release(j)
		return
	}
	j.run.phase = merging
	j.useScratch(r.scratch)
	j.fields.Buf = slices.Clone(w.verdict.Buf)
	r.ctx, r.x = x.Context(), x
	r.spare <- nil
	x.BeginStream()
	go func() {
		pool := &w.router.asidePool
		pool.routes.Lock()
		began := time.Now()
		j.writeRoute(&j.fields)
		took := time.Since(began) - r.waited
		pool.routes.Unlock()
		w.Loop.Post(func() {
			w.large.Account(j.flow).Charge(took)
			j.useScratch(&w.scratch)
			pool.scratches.Put(r.scratch)
			if !x.Gone() {
				x.EndStream(slices.Concat(j.fields.Buf, closing))
			}
			w.release(j)
		})
	}()
}

// send gives the client what has been written, once it has taken what came before. It
// returns false if the client has gone. Other long routes have their turns meanwhile.
func (r *routeWriter) send(j *job) bool {
	began, turns := time.Now(), &j.router.asidePool.routes
	turns.Unlock()
	defer func() {
		turns.Lock()
		r.waited += time.Since(began)
	}()
	written := j.fields.Buf
	select {
	case j.fields.Buf = <-r.spare:
	case <-r.ctx.Done():
		return false
	}
	return j.worker.Loop.Post(func() {
		if !r.x.Gone() {
			r.x.Stream(func() { r.spare <- written[:0] }, written)
		}
	})
}
