package httpx

import (
	"bufio"
	"errors"
	"net"
	"net/http"
	"sync/atomic"
	"time"
)

// replyBudget is for the replies that one server's handlers build whole. Anything
// that grows with the fleet's segments streams instead.
const replyBudget = 64 << 20

// limitReplies gives every reply of h a write deadline, and lets [JSON] reach a budget.
func limitReplies(h http.Handler) http.Handler {
	budget := NewBudget(replyBudget)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// net/http hides a Content-Length that came with chunks, and chunks that came
		// with HTTP/1.0. After either, a proxy may disagree on where the next request
		// starts, and the connection must close (RFC 9112, 6.1).
		if len(r.TransferEncoding) > 0 || !r.ProtoAtLeast(1, 1) {
			w.Header().Set("Connection", "close")
		}
		limited := &replyWriter{ResponseWriter: w, control: http.NewResponseController(w)}
		// A refusal in place of the reply to a change would hide that it was made.
		if r.Method == http.MethodGet {
			limited.budget = budget
		}
		h.ServeHTTP(limited, r)
		limited.allowTime() // for what net/http still has in its buffer
	})
}

// replyWriter gives a client [StallTimeout] for each piece of a reply, so a stream
// may last any time while it moves, or has nothing to say.
type replyWriter struct {
	http.ResponseWriter
	control *http.ResponseController
	budget  *Budget // nil if the reply must not be refused

	reservation *Reservation
	// managed is set while the handler has a deadline of its own, or the connection.
	managed atomic.Bool
}

func (w *replyWriter) allowTime() {
	if !w.managed.Load() {
		_ = w.control.SetWriteDeadline(time.Now().Add(StallTimeout)) // The write reports a closed connection.
	}
}

func (w *replyWriter) Write(p []byte) (written int, err error) {
	for {
		w.allowTime()
		n, err := w.ResponseWriter.Write(p[written:min(written+SmallReply, len(p))])
		written += n
		if err != nil || written == len(p) {
			return written, err
		}
		if w.reservation != nil {
			w.reservation.Moved()
		}
	}
}

// FlushError is what [http.ResponseController] calls.
func (w *replyWriter) FlushError() error {
	w.allowTime()
	return w.control.Flush()
}

// Flush implements [http.Flusher], which etcd's handlers require.
func (w *replyWriter) Flush() { _ = w.FlushError() }

// SetWriteDeadline lets a handler choose its own. The zero time restores the usual one.
func (w *replyWriter) SetWriteDeadline(t time.Time) error {
	w.managed.Store(!t.IsZero())
	return w.control.SetWriteDeadline(t)
}

// Hijack implements [http.Hijacker].
func (w *replyWriter) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	w.managed.Store(true)
	return w.control.Hijack()
}

func (w *replyWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

var errNoRoom = errors.New("too many large replies are waiting for their clients; try again")

// reserve charges a reply that is held whole to the budget of the server behind w.
func reserve(w http.ResponseWriter, size int) (release func(), err error) {
	limited := findReplyWriter(w)
	if limited == nil || limited.budget == nil || size <= SmallReply {
		return func() {}, nil
	}
	limited.reservation = limited.budget.Reserve(size, func() { _ = limited.SetWriteDeadline(time.Unix(1, 0)) })
	if limited.reservation == nil {
		return nil, errNoRoom
	}
	return limited.reservation.Release, nil
}

func findReplyWriter(w http.ResponseWriter) *replyWriter {
	for {
		switch found := w.(type) {
		case *replyWriter:
			return found
		case interface{ Unwrap() http.ResponseWriter }:
			w = found.Unwrap()
		default:
			return nil
		}
	}
}
