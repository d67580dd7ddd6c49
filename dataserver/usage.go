package dataserver

import (
	"sync"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/scatter"
)

// The loop sleeps while it has no request, so an old sample means an idle server. The pace
// stands for longer, because routers send a slow server few requests, and it is slow still.
const busyStands, paceStands = time.Second, 30 * time.Second

// usage hands the loop's view of its load to other goroutines.
type usage struct {
	mu sync.Mutex
	at time.Time
	// askedAt dates the pace. The loop also wakes for a router that connects, which says nothing new of it.
	askedAt time.Time
	load    scatter.Load
}

func (u *usage) sample(now, askedAt time.Time, load scatter.Load) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.at = now
	u.askedAt = askedAt
	u.load = load
}

// measure hands on what the loop knows of its load and its work, at each beat.
func (h *Handler) measure(now time.Time) {
	load, long := h.wholeLoad(now), 0
	for s := range h.sessions {
		for _, call := range s.calls {
			if !call.began.IsZero() && now.Sub(call.began) >= longCall {
				h.meter.running(now, call)
				long++
			}
		}
	}
	// The running mean moves only when a request starts or ends.
	load.Busy = max(load.Busy, min(float32(long)/float32(load.Workers), 1))
	load.Pace = h.queue.Pace()
	h.meter.look(now, load)
	h.usage.sample(now, h.askedAt, load)
}

// Usage says how busy the server is, for client.HolderConfig. Any goroutine may call it.
func (h *Handler) Usage() client.ServerLoad {
	h.usage.mu.Lock()
	defer h.usage.mu.Unlock()
	load, age := h.usage.load, time.Since(h.usage.at)
	out := client.ServerLoad{Workers: load.Workers, Requests: int(h.counters.inHand.Load())}
	if time.Since(h.usage.askedAt) < paceStands {
		out.Pace = float64(load.Pace)
	}
	if age < busyStands {
		out.WaitMS = float64(load.Wait) / float64(time.Millisecond)
		out.Busy = float64(load.Busy)
	}
	// The running mean moves only when a request starts or ends, which in a hung engine none does.
	if out.Requests > out.Workers {
		out.Busy = 1
	}
	return out
}

// wholeLoad counts every worker. Routers are told only of those that no slow client holds.
func (h *Handler) wholeLoad(now time.Time) scatter.Load {
	load := h.queue.Load(now)
	load.Workers = h.queue.Workers()
	return load
}
