package feed

import (
	"context"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/feed"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/test/sim/world"
)

// lastPacket is a link that, once armed, takes so long over its first full packet, and passes nothing else until it heals.
type lastPacket struct {
	takes         time.Duration
	armed, taken  atomic.Bool
	began, healed chan struct{}
}

type lastPacketConn struct {
	net.Conn
	link *lastPacket
}

func (c lastPacketConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p[:min(len(p), packetBytes)])
	if n == packetBytes && c.link.armed.Load() && !c.link.taken.Swap(true) {
		close(c.link.began)
		time.Sleep(c.link.takes)
	} else if c.link.taken.Load() {
		<-c.link.healed
	}
	return n, err
}

// The lease ends while the follower is receiving the log, so it must not count as cut off.
func TestOnePacketOfALongFrameKeepsTheLeaseBinding(t *testing.T) {
	world.Run(t, world.Config{Servers: 1}, func(t *testing.T, w *world.World) {
		following, stop := context.WithCancel(t.Context())
		defer stop()
		w.Routers[0].Kill() // The model knows nothing of the follower's table.
		link := &lastPacket{takes: 1100 * time.Millisecond, began: make(chan struct{}), healed: make(chan struct{})}
		host := w.Net.Host(following, "slow")
		dial := func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := host.DialContext(ctx, network, address)
			return lastPacketConn{conn, link}, err
		}
		s := &slowFollower{rig: &rig{t: t}}
		server := client.Op{Op: client.OpServer, Server: "server-000", State: client.Up}
		version := testkit.Must(w.Store.Apply(following, client.Change{Ops: []client.Op{server}}))
		s.followTo(following, version, feed.Config{Identity: w.Store.Identity, Stores: w.Store.URLs}, &http.Transport{DialContext: dial})
		time.Sleep(time.Second)

		link.armed.Store(true)
		s.timing.Go(func() { testkit.Must(w.Store.Apply(following, client.Change{Ops: s.segments(100)})) })
		<-link.began
		time.Sleep(promise + 200*time.Millisecond)
		if view := s.View(); view.Snapshot != nil {
			t.Errorf("it answers at an age of %v, though a part of the log came %v ago", view.Age(), promise+200*time.Millisecond-link.takes)
		}
		close(link.healed)
		s.timing.Wait()
	})
}
