package gateway

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"sync"
)

// hop is the transport to the gateway's own router. It writes and reads on the caller's goroutine, where
// http.Transport wakes two more for each request. See journal/narrow-scan.md.
type hop struct {
	dial func(ctx context.Context, address string) (net.Conn, error)

	mu   sync.Mutex
	idle []*hopConn // The last was used last.
}

type hopConn struct {
	net.Conn
	in  *bufio.Reader
	out *bufio.Writer
}

// RoundTrip sends a request again if the router had closed an idle connection. None of them changes anything.
func (h *hop) RoundTrip(r *http.Request) (_ *http.Response, err error) {
	if w := watchIn(r.Context()); w != nil { // The router's records of a part, and its servers, then have the statement's id.
		r.Header.Set("X-Request-Id", w.id)
	}
	if conn := h.takeIdle(); conn != nil {
		response, err := h.exchange(conn, r)
		if err == nil || r.Context().Err() != nil {
			return response, err
		}
		h.CloseIdleConnections() // They have been idle for longer.
		if r = r.Clone(r.Context()); r.GetBody != nil {
			if r.Body, err = r.GetBody(); err != nil {
				return nil, err
			}
		}
	}
	conn, err := h.dial(r.Context(), r.URL.Host)
	if err != nil {
		return nil, err
	}
	return h.exchange(&hopConn{conn, bufio.NewReader(conn), bufio.NewWriter(conn)}, r)
}

func (h *hop) takeIdle() (conn *hopConn) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if last := len(h.idle) - 1; last >= 0 {
		conn, h.idle = h.idle[last], h.idle[:last]
	}
	return conn
}

// CloseIdleConnections is called by that of http.Client.
func (h *hop) CloseIdleConnections() {
	for conn := h.takeIdle(); conn != nil; conn = h.takeIdle() {
		conn.Close()
	}
}

func (h *hop) exchange(conn *hopConn, r *http.Request) (*http.Response, error) {
	unwatch := context.AfterFunc(r.Context(), func() { conn.Close() })
	// A router that refuses a large body replies without reading it all, so the reply counts even if this fails.
	unsent := errors.Join(r.Write(conn.out), conn.out.Flush())
	response, err := http.ReadResponse(conn.in, r)
	if err != nil {
		unwatch()
		conn.Close()
		return nil, errors.Join(r.Context().Err(), err)
	}
	response.Body = &hopBody{Reader: response.Body, end: func(whole bool) {
		if !unwatch() || !whole || unsent != nil || response.Close {
			conn.Close()
			return
		}
		h.mu.Lock()
		defer h.mu.Unlock()
		h.idle = append(h.idle, conn)
	}}
	return response, nil
}

type hopBody struct {
	io.Reader
	whole bool
	end   func(whole bool)
}

func (b *hopBody) Read(p []byte) (int, error) {
	n, err := b.Reader.Read(p)
	b.whole = errors.Is(err, io.EOF)
	return n, err
}

func (b *hopBody) Close() error {
	b.end(b.whole)
	b.end = func(bool) {}
	return nil
}
