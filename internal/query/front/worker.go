package front

import (
	"context"
	"net/http"
	"os"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/netx"
	"github.com/tidemark/tidemark/internal/netx/httpx"
	"github.com/tidemark/tidemark/internal/pace"
	"github.com/tidemark/tidemark/internal/query/loop"
)

const (
	sweepEvery = time.Second
	// crowdedIdleTimeout is how long a client may go without a whole request while others are turned away.
	crowdedIdleTimeout = 2 * time.Second
	// A saturated loop never sleeps. With one processor, the feed and large queries
	// would get only a slice of pace.Yield each time that the runtime preempted it.
	// Giving way this often leaves them about a twelfth of the core.
	giveWayEvery = 6 * time.Millisecond
)

// Worker is one loop and the clients' connections on it.
type Worker struct {
	Loop *loop.Loop
	// Backlogged is for the Service to set while requests wait for its time. Clients then move
	// to other loops, and refusals may be held.
	Backlogged bool
	// Flooded is for it to set while one table takes most of that time.
	Flooded bool

	front        *Front
	service      Service
	exchanges    map[*Exchange]struct{}
	resumed      []*Exchange // answered, with more input waiting
	sweepAt      time.Time
	turnedAway   uint64 // as of the last sweep
	giveWayAt    time.Time
	emptied      chan struct{} // closed, during finish, once no connection is left
	load         load
	refusals     refusals
	wanted, warm atomic.Bool

	dateText  []byte
	dateUntil time.Time
}

// adopt moves a connection to this loop. It may be called from any goroutine.
func (w *Worker) adopt(socket *netx.Detached, x *Exchange, first func()) {
	posted := w.Loop.Post(func() {
		x.worker = w
		x.conn = w.Loop.Add(socket, x)
		x.awaitRequest()
		w.exchanges[x] = struct{}{}
		x.reading = true // Until Start has delivered what is unread, x must stay here.
		first()
		x.reading = false
		x.conn.Start()
	})
	if !posted {
		x.releaseHolds()
		socket.Close()
	}
}

func (w *Worker) forget(x *Exchange) {
	delete(w.exchanges, x)
	w.checkEmpty()
}

func (w *Worker) turn() time.Time {
	w.giveWay()
	now := w.Loop.Now()
	wake := w.serve()
	// A reply lets a pipelined request begin, which gives the Service more to do.
	for len(w.resumed) > 0 {
		resumed := w.resumed
		w.resumed = nil
		for _, x := range resumed {
			x.resume()
		}
		wake = w.serve()
	}
	w.measure()
	if w.load.busy.Load() > roomy {
		wake = loop.Sooner(wake, now.Add(loadWindow)) // Other loops must learn that this one has gone quiet.
	}
	if len(w.exchanges) == 0 {
		return wake
	}
	if !now.Before(w.sweepAt) {
		w.sweepAt = now.Add(sweepEvery)
		w.sweep(now)
	}
	return loop.Sooner(wake, w.sweepAt)
}

// serve gives the Service its turn, and then sends the refusals that there is time for.
func (w *Worker) serve() time.Time {
	wake := w.service.Turn()
	return w.refusals.send(w.Loop.Now(), wake, w.Backlogged, w.Flooded)
}

// sweep drops the clients that have run out of time. One pass a second costs less
// than a timer for each request.
func (w *Worker) sweep(now time.Time) {
	// The listener cannot close a loop's idle connections when it is short of descriptors.
	turnedAway := httpx.TurnedAway()
	short := turnedAway != w.turnedAway
	w.turnedAway = turnedAway
	for x := range w.exchanges {
		switch {
		case x.overdue(now):
			x.conn.Abort(os.ErrDeadlineExceeded)
		case short && !x.busy && x.conn.Backlog() == 0 && now.Sub(x.quietSince) > crowdedIdleTimeout:
			x.close()
		}
	}
	w.front.replies.DropStalled()
}

func (w *Worker) giveWay() {
	if w.load.busy.Load() >= saturated && w.Loop.Now().After(w.giveWayAt) {
		if runtime.GOMAXPROCS(0) == 1 {
			pace.Yield()
		}
		w.giveWayAt = time.Now().Add(giveWayEvery)
	}
}

// finish closes the idle connections, and waits until the others have been
// answered or ctx ends. The Front must be draining.
func (w *Worker) finish(ctx context.Context) {
	emptied := make(chan struct{})
	posted := w.Loop.Post(func() {
		for x := range w.exchanges {
			if x.idle() {
				x.close()
			}
		}
		w.emptied = emptied
		w.checkEmpty()
	})
	if posted {
		select {
		case <-emptied:
		case <-ctx.Done():
		}
	}
}

func (w *Worker) checkEmpty() {
	if w.emptied != nil && len(w.exchanges) == 0 {
		close(w.emptied)
		w.emptied = nil
	}
}

func (w *Worker) date() []byte {
	if now := w.Loop.Now(); !now.Before(w.dateUntil) {
		w.dateText = now.UTC().AppendFormat(w.dateText[:0], http.TimeFormat)
		w.dateUntil = now.Add(time.Second / 4)
	}
	return w.dateText
}
