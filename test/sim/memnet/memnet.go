// Package memnet is a network in memory, whose waits a [testing/synctest] bubble can skip.
package memnet

import (
	"context"
	"net"
	"sync"
	"syscall"
	"time"
)

// latency is how long bytes travel. With none, a loop of requests would stop the simulated clock.
const latency = 2 * time.Millisecond

// Net joins hosts. The zero value has none.
type Net struct {
	mu        sync.Mutex
	listeners map[string]*listener
	cuts      map[*cut]struct{}
	delays    map[string]time.Duration
}

// Delay makes whatever a host sends or is sent from now on travel so much longer.
func (n *Net) Delay(name string, by time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.delays == nil {
		n.delays = map[string]time.Duration{}
	}
	n.delays[name] = by
}

// arrival is when bytes that are sent now get there.
func (n *Net) arrival(from, to string) time.Time {
	n.mu.Lock()
	defer n.mu.Unlock()
	return time.Now().Add(latency + n.delays[from] + n.delays[to])
}

type cut struct {
	holds  func(from, to string) bool
	healed chan struct{}
}

// Cut holds up what one host sends to another, wherever holds says so. As with TCP, it all arrives after heal.
func (n *Net) Cut(holds func(from, to string) bool) (heal func()) {
	c := &cut{holds, make(chan struct{})}
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.cuts == nil {
		n.cuts = map[*cut]struct{}{}
	}
	n.cuts[c] = struct{}{}
	return sync.OnceFunc(func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		delete(n.cuts, c)
		close(c.healed)
	})
}

// Isolate cuts a host off from all others, both ways.
func (n *Net) Isolate(name string) (heal func()) {
	return n.Cut(func(from, to string) bool { return (from == name) != (to == name) })
}

// awaitPath waits until nothing is cut on the way, and reports false if gone is closed first.
func (n *Net) awaitPath(from, to string, gone <-chan struct{}) bool {
	for c := n.cutOn(from, to); c != nil; c = n.cutOn(from, to) {
		select {
		case <-c.healed:
		case <-gone:
			return false
		}
	}
	return true
}

func (n *Net) cutOn(from, to string) *cut {
	n.mu.Lock()
	defer n.mu.Unlock()
	for c := range n.cuts {
		if c.holds(from, to) {
			return c
		}
	}
	return nil
}

// Host is one run of a process. It is a netx.Wires.
type Host struct {
	net  *Net
	name string
	life context.Context
}

// Host returns a process whose connections and listeners all close when life ends, as if it had been killed.
func (n *Net) Host(life context.Context, name string) *Host { return &Host{n, name, life} }

// DialContext connects to whoever listens on addr.
func (h *Host) DialContext(ctx context.Context, _, addr string) (net.Conn, error) {
	failed := func(err error) error { return &net.OpError{Op: "dial", Net: "tcp", Addr: address(addr), Err: err} }
	time.Sleep(latency)
	h.net.mu.Lock()
	l := h.net.listeners[addr]
	h.net.mu.Unlock()
	if l != nil && !h.net.awaitPath(h.name, l.host.name, ctx.Done()) {
		return nil, failed(ctx.Err())
	}
	if l == nil || l.open.Err() != nil || h.life.Err() != nil {
		return nil, failed(syscall.ECONNREFUSED)
	}
	near, far := connect(h, l.host)
	select {
	case l.arrivals <- far:
		return near, nil
	case <-l.open.Done():
	case <-ctx.Done():
	}
	_ = near.Close()
	_ = far.Close()
	return nil, failed(syscall.ECONNREFUSED)
}

// Listen takes over addr.
func (h *Host) Listen(addr string) (net.Listener, error) {
	l := &listener{host: h, addr: address(addr), arrivals: make(chan net.Conn)}
	l.open, l.close = context.WithCancel(h.life)
	h.net.mu.Lock()
	defer h.net.mu.Unlock()
	if h.net.listeners == nil {
		h.net.listeners = map[string]*listener{}
	}
	h.net.listeners[addr] = l
	return l, nil
}

type listener struct {
	host     *Host
	addr     address
	arrivals chan net.Conn
	open     context.Context
	close    context.CancelFunc
}

func (l *listener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.arrivals:
		return conn, nil
	case <-l.open.Done():
		return nil, net.ErrClosed
	}
}

func (l *listener) Close() error {
	l.close()
	return nil
}

func (l *listener) Addr() net.Addr { return l.addr }

type address string

func (address) Network() string  { return "tcp" }
func (a address) String() string { return string(a) }
