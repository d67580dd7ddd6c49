package feed_test

import (
	"context"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/feed"
)

func TestAFollowerWhoseDialDiesInAnOutageOffersNoViewThatLacksADueChange(t *testing.T) {
	t.Parallel()
	// A dial that begins later than this after a cut has healed is too late on a long link.
	const inTime = 1200 * time.Millisecond
	store, wall, earlier := newStore(t), new(firewall), new(firewall)
	earlier.forgotten.Add(1)
	var dialsLeft atomic.Int64 // The outage ends as the last of them connects.
	var healedAt atomic.Pointer[time.Time]
	judging, judged := context.WithCancel(t.Context())
	defer judged()
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		healed := healedAt.Load()
		if healed != nil && time.Since(*healed) > inTime {
			<-judging.Done()
		}
		conn, err := wall.dial(ctx, network, address)
		if healed != nil || wall.forgotten.Load() == 0 {
			return conn, err
		}
		if dialsLeft.Add(-1) == 0 {
			healedAt.Store(new(time.Now()))
		}
		return flow{Conn: conn, through: earlier}, err
	}
	client := &http.Client{Transport: &http.Transport{DialContext: dial, DisableKeepAlives: true}}
	f := follow(t, store, feed.Config{Stores: store.URLs()[:1], HTTPClient: client})
	store.Put("clicks", "a")
	f.reach(store)
	wall.forgotten.Add(1)
	f.until("gave up its session", func(s feed.Stats) bool { return !connectedToAll(s) })
	dialsLeft.Store(2) // One may be a second session's, from before.
	f.until("dialled twice", func(feed.Stats) bool { return healedAt.Load() != nil })

	due := store.Put("clicks", "due")
	time.Sleep(2 * time.Second)
	v := f.View()
	lacks := v.Snapshot != nil && v.Snapshot.Version() < due
	judged()
	f.reach(store)
	if lacks {
		t.Errorf("version %d was due, and the feed offered %d", due, v.Snapshot.Version())
	}
}
