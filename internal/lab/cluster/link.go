package cluster

import (
	"context"
	"io"
	"net"
	"sync"

	"golang.org/x/time/rate"

	"github.com/tidemark/tidemark/internal/netx/ports"
)

const (
	// SlowRate is the bytes a second that a slow link carries to its router.
	SlowRate = 1_000_000
	// linkChunk is small, so that one busy connection holds up the others for only 16 ms.
	linkChunk = 16 << 10
)

// link relays one router's connections to the members. It is outside the
// router, so that it slows any build, and the router cannot know of it.
type link struct {
	urls      []string // By member.
	listeners []net.Listener
	down      *rate.Limiter
}

// openLinks puts a link between each router and the store.
func (c *Cluster) openLinks(context.Context) error {
	if !c.opts.Links {
		return nil
	}
	for _, router := range c.Nodes(Router) {
		router.link = &link{down: rate.NewLimiter(rate.Inf, linkChunk)}
		for _, member := range c.Nodes(Store) {
			l, err := net.Listen("tcp", ports.Loopback(0))
			if err != nil {
				return err
			}
			router.link.listeners = append(router.link.listeners, l)
			router.link.urls = append(router.link.urls, c.network.URL(l.Addr().String()))
			c.reaping.Go(func() { router.link.serve(l, ports.Loopback(member.slot.Port)) })
		}
	}
	return nil
}

func (k *link) slow(on bool) {
	if on {
		k.down.SetLimit(SlowRate)
	} else {
		k.down.SetLimit(rate.Inf)
	}
}

// close is for when the nodes have ended, and with them every connection.
func (k *link) close() {
	for _, l := range k.listeners {
		_ = l.Close()
	}
}

func (k *link) serve(l net.Listener, member string) {
	var relays sync.WaitGroup
	defer relays.Wait()
	for {
		near, err := l.Accept()
		if err != nil {
			return
		}
		relays.Go(func() {
			defer near.Close()
			far, err := net.Dial("tcp", member)
			if err != nil {
				return
			}
			defer far.Close()
			// Either end's error ends both directions, as a reset would.
			relays.Go(func() { _, _ = io.Copy(far, near); _ = far.Close() })
			_, _ = io.Copy(near, throttled{far, k.down})
		})
	}
}

// throttled hands over what it has read once the limit allows.
type throttled struct {
	from  io.Reader
	limit *rate.Limiter
}

func (t throttled) Read(p []byte) (int, error) {
	n, err := t.from.Read(p[:min(len(p), linkChunk)])
	_ = t.limit.WaitN(context.Background(), n) // It fails only for more than a chunk.
	return n, err
}
