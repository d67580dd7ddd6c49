package cluster

import (
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"

	"github.com/tidemark/tidemark/internal/netx/ports"
)

// relays pass connections on to other ports.
type relays struct {
	listeners []net.Listener
	asked     atomic.Int64 // Bytes from the ends that dialled.
	boots     atomic.Int64 // A connection from before this last rose is reset at its next use.
}

// asker reads from the end that dialled.
type asker struct {
	near   *net.TCPConn
	relays *relays
	boot   int64
}

func (a asker) Read(p []byte) (int, error) {
	n, err := a.near.Read(p)
	if a.relays.boots.Load() != a.boot {
		return 0, errors.Join(net.ErrClosed, a.near.SetLinger(0), a.near.Close())
	}
	a.relays.asked.Add(int64(n))
	return n, err
}

// carrier copies what the far end answers to the near one, which dialled, until either fails.
type carrier func(near, far net.Conn)

// open relays a port, or any free one for 0, and returns its address.
func (r *relays) open(c *Cluster, port, to int, carry carrier) (string, error) {
	l, err := net.Listen("tcp", ports.Loopback(port))
	if err != nil {
		return "", err
	}
	r.listeners = append(r.listeners, l)
	c.reaping.Go(func() { r.relay(l, ports.Loopback(to), carry) })
	return l.Addr().String(), nil
}

// close is for when the nodes have ended, and with them every connection.
func (r *relays) close() {
	for _, l := range r.listeners {
		_ = l.Close()
	}
}

func (r *relays) relay(l net.Listener, to string, carry carrier) {
	var copying sync.WaitGroup
	defer copying.Wait()
	for {
		near, err := l.Accept()
		if err != nil {
			return
		}
		from := asker{near.(*net.TCPConn), r, r.boots.Load()}
		copying.Go(func() {
			defer near.Close()
			far, err := net.Dial("tcp", to)
			if err != nil {
				return
			}
			defer far.Close()
			// Either end's error ends both directions, as a reset would.
			copying.Go(func() { _, _ = io.Copy(far, from); _ = far.Close() })
			carry(near, far)
		})
	}
}
