package httpx

import (
	"context"
	"errors"
	"net"
	"net/http"
	"sync"
	"time"
)

const (
	// So many dials to one address begin in each turn. That is 1,200 a second, whose handshakes
	// take about a core at each end. A turn ends by the clock, so a distant or silent address
	// is dialed no more slowly than a near one.
	dialsPerTurn = 12
	turnLasts    = 10 * time.Millisecond
	// keptIdle is large because a batch of acknowledgements frees hundreds of connections
	// at once, and all are needed again before the next.
	keptIdle = 4096
)

var errServed = errors.New("the request no longer needs a connection")

// DialInTurn spares a client of thousands of requests a second a storm of handshakes.
//
// A transport dials for every request that finds no idle connection, and goes on even when
// another connection has come free. After a pause of 50 ms that is hundreds of TLS handshakes,
// which slow the replies, which makes it dial more. Here dials take turns, and one is dropped if
// its request is served first. The client's transport must be an [http.Transport].
func DialInTurn(client *http.Client) *http.Client {
	t := &turns{Transport: client.Transport.(*http.Transport), of: map[string]chan struct{}{}}
	t.MaxIdleConnsPerHost = keptIdle
	if t.DialTLSContext != nil { // A plain connection costs too little to matter.
		t.DialTLSContext = t.inTurn(t.DialTLSContext)
	}
	client.Transport = t
	return client
}

type turns struct {
	*http.Transport

	mu sync.Mutex
	of map[string]chan struct{} // By address, with one element for each dial that has its turn.
}

// servedKey finds, in a dial's context, a channel that is closed once its request has ended.
type servedKey struct{}

func (t *turns) RoundTrip(r *http.Request) (*http.Response, error) {
	// Not as soon as it has a connection: if that turns out to be closed, it needs another.
	served := make(chan struct{})
	defer close(served)
	return t.Transport.RoundTrip(r.WithContext(context.WithValue(r.Context(), servedKey{}, served)))
}

func (t *turns) inTurn(dial dialer) dialer {
	return func(ctx context.Context, network, addr string) (net.Conn, error) {
		served, _ := ctx.Value(servedKey{}).(chan struct{})
		dialing := t.to(addr)
		select {
		case dialing <- struct{}{}:
			time.AfterFunc(turnLasts, func() { <-dialing })
		case <-served:
			return nil, errServed
		}
		return dial(ctx, network, addr)
	}
}

func (t *turns) to(addr string) chan struct{} {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.of[addr] == nil {
		t.of[addr] = make(chan struct{}, dialsPerTurn)
	}
	return t.of[addr]
}
