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

// lane runs large steps on goroutines of their own, which give way to the loops. A
// slot is held only while a step computes, never while a query waits for a server,
// a version or its client.
type lane struct {
	slots   chan struct{}
	benches sync.Pool // of *bench
}

// aside runs step beside the loop, and then goes on with next on the loop. The job
// has no request under way and no timer meanwhile, so the step has it to itself.
func (w *worker) aside(j *job, step func(*job, *bench), next func(*worker, *job)) {
	w.timers.remove(j)
	j.cancelCalls()
	j.away = true
	ctx, lane := context.Background(), &w.router.lane
	if j.lead.shard == nil && j.exchange != nil { // A leader's step may be wanted after its client has gone.
		ctx = j.exchange.Context()
	}
	go func() {
		var took time.Duration
		entered := lane.enter(ctx, j)
		if entered {
			b, _ := lane.benches.Get().(*bench)
			if b == nil {
				b = &bench{yield: pace.Yield}
			}
			j.workAt(b)
			began := time.Now()
			step(j, b)
			took = time.Since(began)
			lane.benches.Put(b)
			<-lane.slots
		}
		w.Loop.Post(func() {
			j.away = false
			w.chargeAside(j, took)
			j.workAt(&w.bench)
			if j.exchange != nil && j.exchange.Gone() {
				j.detach()
			}
			switch {
			case j.exchange == nil && !j.followed():
				w.release(j)
			case entered:
				next(w, j)
			default:
				j.refuseForLoad(shortOfLanes)
				w.answer(j)
			}
		})
	}()
}

// enter waits for a slot. A query that has run out of time waiting for its servers
// may still have a partial answer to merge, so each step gets a timeout of its own.
func (l *lane) enter(ctx context.Context, j *job) bool {
	select {
	case l.slots <- struct{}{}:
		return true
	case <-time.After(j.timeout()):
	case <-ctx.Done():
	}
	return false
}
