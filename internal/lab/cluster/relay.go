package cluster

import (
	"io"
	"net"
	"sync"

	"github.com/tidemark/tidemark/internal/netx/ports"
)

// relays pass connections on to other ports.
type relays struct{ listeners []net.Listener }

// carrier copies what the far end answers to the near one, which dialled, until either fails.
type carrier func(near, far net.Conn)

// open relays a port, or any free one for 0, and returns its address.
func (r *relays) open(c *Cluster, port, to int, carry carrier) (string, error) {
	l, err := net.Listen("tcp", ports.Loopback(port))
	if err != nil {
		return "", err
	}
	r.listeners = append(r.listeners, l)
	c.reaping.Go(func() { relay(l, ports.Loopback(to), carry) })
	return l.Addr().String(), nil
}

// close is for when the nodes have ended, and with them every connection.
func (r *relays) close() {
	for _, l := range r.listeners {
		_ = l.Close()
	}
}

func relay(l net.Listener, to string, carry carrier) {
	var copying sync.WaitGroup
	defer copying.Wait()
	for {
		near, err := l.Accept()
		if err != nil {
			return
		}
		copying.Go(func() {
			defer near.Close()
			far, err := net.Dial("tcp", to)
			if err != nil {
				return
			}
			defer far.Close()
			// Either end's error ends both directions, as a reset would.
			copying.Go(func() { _, _ = io.Copy(far, near); _ = far.Close() })
			carry(near, far)
		})
	}
}
