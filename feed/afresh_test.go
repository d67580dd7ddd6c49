package feed_test

import (
	"context"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/feed"
	"github.com/tidemark/tidemark/internal/feed/feedtest"
	"github.com/tidemark/tidemark/internal/testkit"
)

// missesNoChange has the firewall forget, and makes a change just then.
func (f follower) missesNoChange(store *feedtest.Store, wall *firewall) {
	f.t.Helper()
	wall.forgotten.Add(1)
	version := store.Put("clicks", "due")
	time.Sleep(2 * time.Second)
	if v := f.View(); v.Snapshot != nil && v.Snapshot.Version() < version {
		f.t.Errorf("version %d is due, and the feed offers %+v", version, f.Stats())
	}
	f.reach(store)
}

func TestAFollowerTakesNoPooledConnectionForANewOne(t *testing.T) {
	t.Parallel()
	store, wall := newStore(t), new(firewall)
	client := &http.Client{Transport: &http.Transport{DialContext: wall.dial, MaxIdleConnsPerHost: 8}}
	defer client.CloseIdleConnections()
	f := follow(t, store, feed.Config{HTTPClient: client})
	store.Put("clicks", "a")
	f.reach(store)
	f.until("connected to all", connectedToAll)
	var unread []io.ReadCloser // Each keeps its connection from the next request.
	for _, url := range store.URLs() {
		for range 3 {
			unread = append(unread, testkit.Must(client.Do(testkit.Must(http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil)))).Body)
		}
	}
	for _, body := range unread {
		testkit.Must(io.Copy(io.Discard, body))
		body.Close()
	}
	f.missesNoChange(store, wall)
}

func connectedToAll(s feed.Stats) bool {
	for _, m := range s.Members {
		if !m.Connected {
			return false
		}
	}
	return len(s.Members) > 0
}

// distant takes a while over each step of a handshake.
type distant struct{ net.Conn }

func (c distant) Write(p []byte) (int, error) {
	time.Sleep(30 * time.Millisecond)
	return c.Conn.Write(p)
}

// stalledConn delivers nothing until the stall is over.
type stalledConn struct {
	net.Conn
	stalled *atomic.Bool
}

func (c stalledConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	for c.stalled.Load() {
		time.Sleep(time.Millisecond)
	}
	return n, err
}

// The second connections are from the stall, and die while their handshakes are unanswered.
func TestAFollowerTriesANewConnectionInEachSilence(t *testing.T) {
	t.Parallel()
	store, wall := newStore(t), new(firewall)
	var stalled atomic.Bool
	var during atomic.Int64
	earlier := new(firewall)
	earlier.forgotten.Add(1)
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := wall.dial(ctx, network, address)
		if stalled.Load() {
			during.Add(1)
			return flow{Conn: conn, through: earlier}, err
		}
		return stalledConn{distant{conn}, &stalled}, err
	}
	f := follow(t, store, feed.Config{HTTPClient: &http.Client{Transport: &http.Transport{DialContext: dial, DisableKeepAlives: true}}})
	defer stalled.Store(false)
	store.Put("clicks", "a")
	f.reach(store)
	f.until("connected to all", connectedToAll)
	stalled.Store(true)
	f.until("dialled again", func(feed.Stats) bool { return during.Load() >= int64(len(store.URLs())) })
	stalled.Store(false)
	store.Put("clicks", "b")
	f.reach(store)
	f.missesNoChange(store, wall)
}
