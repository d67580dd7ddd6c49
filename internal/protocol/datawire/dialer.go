package datawire

import (
	"context"
	"maps"
	"net"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/internal/netx"
)

// A server whose last dial failed has one dial at a time, after a gap. Requests
// wait through the gap, where hedges cover them, and do not fail at once: the
// server may be back, and be some segment's only replica.
var gaps = backoff.Policy{First: 10 * time.Millisecond, Longest: 250 * time.Millisecond}

// forgetAfter is when an address that nobody has asked for is history.
const forgetAfter = time.Minute

// Dialer opens connections for all of a router's pools. With a back-off of its
// own in each, a dead server would cost as many dials again for every loop.
type Dialer struct {
	identity string
	dial     func(ctx context.Context, address string) (net.Conn, error)

	mu      sync.Mutex
	failing map[Peer]*trial
	swept   time.Time
}

// trial is the next dial to a failing server. The first pool to want it makes
// it, and the others take its failure for their own.
type trial struct {
	failures int
	due      time.Time
	taken    bool
	done     chan struct{}
	err      error // Set before done is closed.
}

// NewDialer returns a Dialer for the servers of the store with this identity.
func NewDialer(identity string, dial func(ctx context.Context, address string) (net.Conn, error)) *Dialer {
	return &Dialer{identity: identity, dial: dial, failing: map[Peer]*trial{}}
}

func (d *Dialer) open(ctx context.Context, peer Peer) (*netx.Detached, error) {
	t, mine := d.take(peer)
	if t != nil && !mine {
		if <-t.done; t.err != nil {
			return nil, t.err
		}
		t = nil // The server is back, and each pool needs its own connection.
	}
	if t != nil {
		backoff.Sleep(ctx, time.Until(t.due))
	}
	socket, err := d.handshake(ctx, peer)
	d.record(peer, t, err)
	return socket, err
}

// take returns the server's trial, if it is failing, and whether the caller must make it.
func (d *Dialer) take(peer Peer) (t *trial, mine bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if t = d.failing[peer]; t != nil {
		mine, t.taken = !t.taken, true
	}
	return t, mine
}

// record notes how a dial ended. t is nil unless it was a trial.
func (d *Dialer) record(peer Peer, t *trial, err error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	failures, now := 1, time.Now()
	if t != nil {
		failures = t.failures + 1
		t.err = err
		close(t.done)
	}
	if err == nil {
		delete(d.failing, peer)
	} else if d.failing[peer] == t {
		d.failing[peer] = &trial{failures: failures, due: now.Add(gaps.Pause(failures)), done: make(chan struct{})}
	}
	if now.Sub(d.swept) > forgetAfter {
		d.swept = now
		maps.DeleteFunc(d.failing, func(_ Peer, t *trial) bool { return now.Sub(t.due) > forgetAfter })
	}
}

func (d *Dialer) handshake(ctx context.Context, peer Peer) (*netx.Detached, error) {
	ctx, cancel := context.WithTimeout(ctx, DialTimeout)
	defer cancel()
	conn, err := d.dial(ctx, peer.Address)
	if err != nil {
		return nil, err
	}
	if err := Upgrade(ctx, conn, peer.Name, d.identity); err != nil {
		_ = conn.Close()
		return nil, err
	}
	return netx.DetachIdle(conn, routerProbesAfter)
}
