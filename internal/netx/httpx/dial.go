package httpx

import (
	"context"
	"errors"
	"net"
	"net/http"
)

var errNoRoomToDial = errors.New("this node is short of file descriptors")

// DialWithinReserve stops t from opening connections once only three quarters of
// the [Reserve] are left.
//
// A fixed limit on connections would do that too. But requests queue at such a
// limit, so slow ones would hold up all others while descriptors are plentiful.
func DialWithinReserve(t *http.Transport) {
	wrapDialers(t, func(dial dialer) dialer {
		return func(ctx context.Context, network, address string) (net.Conn, error) {
			if hasNoRoom(Reserve() * 3 / 4) {
				return nil, errNoRoomToDial
			}
			return dial(ctx, network, address)
		}
	})
}

type dialer = func(ctx context.Context, network, address string) (net.Conn, error)

// wrapDialers covers both of t's dialers, since the one for TLS does not call the other.
func wrapDialers(t *http.Transport, wrap func(dialer) dialer) {
	t.DialContext = wrap(t.DialContext)
	if t.DialTLSContext != nil {
		t.DialTLSContext = wrap(t.DialTLSContext)
	}
}
