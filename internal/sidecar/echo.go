package sidecar

// HTTP/1.1 pairs replies with requests by their order alone, so an engine that replies twice would answer the
// next request on that connection. Each request therefore has a token, which the engine echoes. Connections
// are used again only while it does, and only a connection's first reply may lack it. See journal/sidecar.md.

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptrace"
	"strconv"
	"sync"

	"github.com/tidemark/tidemark/internal/protocol/holdings"
)

// exchange returns an error in place of a reply that may be another request's.
func (c *httpClient) exchange(transport *http.Transport, request *http.Request) (*http.Response, error) {
	var reused bool
	trace := &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) { reused = got.Reused }}
	request = request.Clone(httptrace.WithClientTrace(request.Context(), trace))
	// A counter would not do, since a proxy's connection to the engine can outlive a sidecar.
	token := strconv.FormatUint(rand.Uint64(), 16)
	request.Header.Set(holdings.EchoHeader, token)

	response, err := transport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	echo := response.Header.Get(holdings.EchoHeader)
	c.echoes.Store(echo == token)
	if echo != token && (reused || echo != "") {
		_ = response.Body.Close() // It is only read.
		return nil, fmt.Errorf("a reply with status %d may be another request's, since its %s header is %.40q and not %q: reply once, with the request's header",
			response.StatusCode, holdings.EchoHeader, echo, token)
	}
	return response, nil
}

// A singleUse is a connection for one request. Once its reply has begun, closing it resets it.
// An ordinary close leaves a socket in TIME_WAIT, and a busy engine that does not echo would use up the ports.
type singleUse struct {
	net.Conn
	resetOnClose func()
}

func dialSingleUse(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := dialTCP(ctx, network, address)
	if err != nil {
		return nil, err
	}
	// If this fails, the port is only free later.
	return singleUse{newSocket(conn), sync.OnceFunc(func() { _ = conn.SetLinger(0) })}, nil
}

func (s singleUse) Read(b []byte) (int, error) {
	n, err := s.Conn.Read(b)
	if n > 0 {
		s.resetOnClose()
	}
	return n, err
}
