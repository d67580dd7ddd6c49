package reads

import (
	"errors"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/netx/httpx"
)

var errDropped = errors.New("the client stopped reading while others needed its memory")

// reply tells the budget when a read is waiting for its client, which is the only
// time that it can be dropped.
type reply struct {
	http.ResponseWriter
	control     *http.ResponseController
	reservation *httpx.Reservation
	dropped     atomic.Bool
}

func newReply(w http.ResponseWriter) *reply {
	return &reply{ResponseWriter: w, control: http.NewResponseController(w)}
}

func (r *reply) reserve(room *httpx.Budget, size int) bool {
	r.reservation = room.Reserve(size, func() {
		r.dropped.Store(true)
		_ = r.control.SetWriteDeadline(time.Unix(1, 0)) // It fails only if the connection has closed.
	})
	if r.reservation != nil {
		r.reservation.Working()
	}
	return r.reservation != nil
}

func (r *reply) awaitClient(send func() error) error {
	if r.dropped.Load() {
		return errDropped
	}
	r.reservation.Moved()
	defer r.reservation.Working()
	return send()
}

// Write sends in pieces, so that a slow client is not taken for one that has stopped.
func (r *reply) Write(p []byte) (written int, err error) {
	for written < len(p) && err == nil {
		err = r.awaitClient(func() error {
			n, err := r.ResponseWriter.Write(p[written:min(written+httpx.SmallReply, len(p))])
			written += n
			return err
		})
	}
	return written, err
}

// FlushError is what [http.ResponseController] calls.
func (r *reply) FlushError() error { return r.awaitClient(r.control.Flush) }

func (r *reply) Unwrap() http.ResponseWriter { return r.ResponseWriter }
