package echo

import (
	"bufio"
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/internal/netx"
)

const redialAfter = 250 * time.Millisecond

// gathering is one query's echoes.
type gathering struct {
	sync.WaitGroup
	sizes Sizes
	lost  atomic.Bool
}

// peer is the one connection to a server. Echoes come back in the order sent.
type peer struct {
	// sending is held over a write, which the reader must never wait for.
	sending sync.Mutex
	mu      sync.Mutex
	conn    net.Conn // nil while the server is lost
	waiting []*gathering
}

func (p *peer) send(g *gathering, message []byte) {
	p.sending.Lock()
	defer p.sending.Unlock()
	p.mu.Lock()
	conn := p.conn
	if conn != nil {
		g.Add(1)
		p.waiting = append(p.waiting, g)
	}
	p.mu.Unlock()
	if conn == nil {
		g.lost.Store(true)
		return
	}
	_, _ = conn.Write(message) // The reader meets the same failure.
}

// keep has the peer connected until ctx ends. It calls tried after each dial.
func (p *peer) keep(ctx context.Context, network *netx.Network, address string, tried func()) {
	for again := true; again; again = backoff.Sleep(ctx, redialAfter) {
		conn, err := network.Dial(ctx, netx.Servers, address)
		p.use(conn)
		if tried(); err == nil {
			stop := context.AfterFunc(ctx, func() { _ = conn.Close() })
			p.receive(bufio.NewReader(conn))
			stop()
			_ = conn.Close()
			p.use(nil)
		}
	}
}

// use changes the connection, and gives up what waited on the last.
func (p *peer) use(conn net.Conn) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, g := range p.waiting {
		g.lost.Store(true)
		g.Done()
	}
	p.conn, p.waiting = conn, nil
}

// receive returns when the connection fails, or has what nobody asked for.
func (p *peer) receive(in *bufio.Reader) {
	for {
		_, err := in.Peek(1)
		p.mu.Lock()
		waiting := p.waiting
		p.mu.Unlock()
		if err != nil || len(waiting) == 0 {
			return
		}
		if _, err := in.Discard(waiting[0].sizes.Reply); err != nil {
			return
		}
		p.mu.Lock()
		p.waiting = p.waiting[1:]
		p.mu.Unlock()
		waiting[0].Done()
	}
}
