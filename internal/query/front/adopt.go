package front

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/netx"
	"github.com/tidemark/tidemark/internal/netx/httpx"
)

// Bodies over SmallBody share a budget, from before they are read until their
// replies have left or the Service takes them over.
// One that finds no room waits a while, and is then refused.
const (
	bodyBudget = 32 << 20
	budgetWait = 5 * time.Second
)

var errNoRoom = errors.New("too many large requests are in hand")

// adopter reads a request with net/http, and moves it and its connection to a loop.
func (f *Front) adopter(endpoint int) http.HandlerFunc {
	limit := f.cfg.Endpoints[endpoint].Limit
	return func(w http.ResponseWriter, r *http.Request) {
		x := &Exchange{last: r.Close || w.Header().Get("Connection") == "close"} // as httpx.Serve decided
		x.old = !r.ProtoAtLeast(1, 1)
		x.setIDs([]byte(r.Header.Get("X-Request-Id")), []byte(r.Header.Get("Traceparent")))
		body, err := f.readBody(w, r, limit, x)
		_, over := errors.AsType[*http.MaxBytesError](err)
		switch {
		case over:
			httpx.Error(w, http.StatusRequestEntityTooLarge, fmt.Errorf("the body is over the limit of %d bytes", limit))
		case errors.Is(err, errNoRoom):
			httpx.JSON(w, http.StatusTooManyRequests, f.cfg.Overloaded())
		case err != nil:
			httpx.Error(w, http.StatusBadRequest, fmt.Errorf("reading the body: %w", err))
		default:
			socket, err := hijack(w)
			if err == nil {
				f.pick().adopt(socket, x, func() { x.begin(endpoint, body) })
				return
			}
			logDropped(err)
		}
		release(x.holds)
	}
}

func (f *Front) readBody(w http.ResponseWriter, r *http.Request, limit int64, x *Exchange) ([]byte, error) {
	if r.ContentLength > limit {
		return nil, &http.MaxBytesError{Limit: limit}
	}
	if err := http.NewResponseController(w).SetReadDeadline(time.Now().Add(readTimeout)); err != nil {
		return nil, err
	}
	in := http.MaxBytesReader(w, r.Body, limit)
	body, err := io.ReadAll(io.LimitReader(in, SmallBody+1))
	if err != nil || len(body) <= SmallBody {
		return body, err
	}

	size := r.ContentLength
	if size < 0 {
		size = limit
	}
	ctx, cancel := context.WithTimeout(r.Context(), budgetWait)
	defer cancel()
	if f.bodies.Acquire(ctx, size) != nil {
		return nil, errNoRoom
	}
	x.Hold(func() { f.bodies.Release(size) })
	whole := bytes.NewBuffer(slices.Grow(body, int(max(r.ContentLength, 0))))
	_, err = whole.ReadFrom(in)
	return whole.Bytes(), err
}

func hijack(w http.ResponseWriter) (*netx.Detached, error) {
	conn, buffered, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return nil, err
	}
	socket, err := netx.Detach(conn)
	if err != nil {
		return nil, err
	}
	ahead, _ := buffered.Peek(buffered.Reader.Buffered()) // They are there, so this reads nothing.
	socket.Unread = slices.Concat(ahead, socket.Unread)
	return socket, nil
}
