package front

import (
	"context"
	"time"

	"github.com/tidemark/tidemark/internal/netx"
	"github.com/tidemark/tidemark/internal/netx/httpx"
	"github.com/tidemark/tidemark/internal/query/loop"
)

const (
	idleTimeout = httpx.IdleTimeout
	readTimeout = 30 * time.Second // for a request, from its first byte
	// lingerTimeout is left for the answer once a client has stopped sending, and
	// has not answered the probe with a reset. It may be a proxy whose own client has gone.
	lingerTimeout = time.Second
	// mostAhead is how much of a client's pipelined input is read ahead.
	mostAhead = 64 << 10
)

// Exchange is a client's connection. It carries one request at a time, so
// pipelined requests are answered in order.
//
//	idle ─ first bytes ─▶ arriving ─ whole ─▶ busy ─ Reply ─▶ idle
//	                          └─ unusual ─▶ leaving, for net/http
type Exchange struct {
	// Work is told, on the loop, if the client goes away before the reply. A Service
	// sets it. For work off the loop, see Context.
	Work interface{ Abandon() }

	worker *Worker
	conn   *loop.Conn
	host   string // the last Host header that was found well formed

	in         []byte // received, and not yet begun
	arrival    arrival
	quietSince time.Time // of the last reply, or the move to this loop
	expires    time.Time // when to stop waiting for input; zero while a request is served

	// These are of the request that is being served.
	requestID, traceParent []byte
	holds                  []func()
	ctx                    context.Context // made only if it is asked for
	cancel                 context.CancelFunc

	busy    bool // a request awaits its reply
	old     bool // it is HTTP/1.0
	last    bool // close after the reply
	probed  bool // the reply's first bytes have been sent ahead
	reading bool // in is being parsed
	blocked bool // the next request waits for earlier replies to leave
	hungUp  bool // the client has stopped sending
	leaving bool // the connection is being closed or moved
	gone    bool // the connection has ended

	departure departure
	lately    lately
}

func (x *Exchange) idle() bool { return !x.busy && !x.leaving && len(x.in) == 0 }

func (x *Exchange) awaitRequest() {
	x.quietSince = x.worker.Loop.Now()
	x.expires = x.quietSince.Add(idleTimeout)
}

func (x *Exchange) begin(endpoint int, body []byte) {
	x.busy = true
	x.expires = time.Time{}
	if x.hungUp {
		x.expires = x.worker.Loop.Now().Add(lingerTimeout)
	}
	x.lately.noteRequest(body)
	x.worker.service.Serve(x, endpoint, body)
}

// Context returns a context that ends once this request has been answered or its
// client has gone. Call it on the loop, and hand the result to other goroutines.
func (x *Exchange) Context() context.Context {
	if x.ctx == nil {
		x.ctx, x.cancel = context.WithCancel(context.Background())
	}
	if x.gone {
		x.cancel()
	}
	return x.ctx
}

func (x *Exchange) endContext() {
	if x.cancel != nil {
		x.cancel()
		x.ctx, x.cancel = nil, nil
	}
}

// Gone reports whether the connection has ended. A reply is then dropped.
func (x *Exchange) Gone() bool { return x.gone }

// Hold has release called once the reply to this request has left the process,
// or never will. It is for budgets that a large reply counts against.
func (x *Exchange) Hold(release func()) { x.holds = append(x.holds, release) }

// TakeBody says that the Service now accounts for a large body, which frees the room
// that the Front kept for it. Call it before Hold.
func (x *Exchange) TakeBody() { x.releaseHolds() }

func (x *Exchange) releaseHolds() {
	holds := x.holds
	x.holds = nil
	release(holds)
}

func release(holds []func()) {
	for _, f := range holds {
		f()
	}
}

func (x *Exchange) write(text string) { x.conn.Send(append(x.conn.Output(len(text)), text...)) }

// probe finds out whether a client that has stopped sending has gone, or still
// waits for its answer. Both look the same until something is written: a closed
// socket then answers with a reset, which ends the connection.
func (x *Exchange) probe() {
	if !x.probed {
		x.probed = true
		x.write(replyStart)
	}
}

func (x *Exchange) close() {
	x.leaving = true
	x.conn.Close()
}

// linger closes after a last reply, of which a client that has sent more must not lose the end.
func (x *Exchange) linger() {
	x.leaving = true
	x.conn.Linger()
	x.conn.WhenSent(func() { x.expires = x.worker.Loop.Now().Add(lingerTimeout) })
}

// leave takes the connection off this loop. By then x.in has all its unread input.
func (x *Exchange) leave(to func(*netx.Detached)) {
	x.leaving = true
	x.conn.Release(func(socket *netx.Detached) {
		x.worker.forget(x)
		to(socket)
	})
}

// InputEnded implements loop.HalfCloser.
func (x *Exchange) InputEnded() {
	x.hungUp = true
	x.expires = x.worker.Loop.Now().Add(lingerTimeout)
	x.resume()
}

// Ended implements loop.Handler.
func (x *Exchange) Ended(error) {
	x.leaving, x.gone = true, true
	x.worker.forget(x)
	x.dropArrival()
	x.releaseHolds()
	x.endContext()
	if x.Work != nil {
		x.Work.Abandon()
	}
}
