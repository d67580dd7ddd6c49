package router

import (
	"context"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/pace"
)

const (
	// largeQuery is the most matching segments that a loop plans for itself, and
	// largeResults the most bytes that it merges.
	largeQuery, largeResults = 12_000, 64 << 10
	// asideAtOnce bounds the steps that run beside the loops, and so their scratch memory.
	asideAtOnce = 4
)

// asidePool runs large steps on goroutines of their own, which give way to the loops. A
// slot is held only while a step computes, never while a query waits for a server,
// a version or its client.
type asidePool struct {
	slots     chan struct{}
	scratches sync.Pool // of *scratch
}

// aside runs step beside the loop, and then goes on with next on the loop. The job
// has no request under way and no timer meanwhile, so the step has it to itself.
func (w *worker) aside(j *job, step func(*job, *scratch), next func(*worker, *job)) {
	w.timers.remove(j)
	j.cancelCalls()
	j.away = true
	ctx, pool := context.Background(), &w.router.asidePool
	if j.lead.shard == nil && j.exchange != nil { // A leader's step may be wanted after its client has gone.
		ctx = j.exchange.Context()
	}
	go func() {
		var took time.Duration
		entered := pool.enter(ctx, j)
		if entered {
			s, _ := pool.scratches.Get().(*scratch)
			if s == nil {
				s = &scratch{yield: pace.Yield}
			}
			j.useScratch(s)
			began := time.Now()
			step(j, s)
			took = time.Since(began)
			pool.scratches.Put(s)
			<-pool.slots
		}
		w.Loop.Post(func() {
			j.away = false
			w.chargeAside(j, took)
			j.useScratch(&w.scratch)
			if j.exchange != nil && j.exchange.Gone() {
				j.detach()
			}
			switch {
			case j.exchange == nil && !j.followed():
				w.release(j)
			case entered:
				next(w, j)
			default:
				j.refuseForLoad(shortOfPlanners)
				w.answer(j)
			}
		})
	}()
}

// enter waits for a slot. A query that has run out of time waiting for its servers
// may still have a partial answer to merge, so each step gets a timeout of its own.
func (p *asidePool) enter(ctx context.Context, j *job) bool {
	select {
	case p.slots <- struct{}{}:
		return true
	case <-time.After(j.timeout()):
	case <-ctx.Done():
	}
	return false
}
