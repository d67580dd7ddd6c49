package feed_test

import (
	"context"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/feed"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestAFollowerWhoseDialDiesInAnOutageOffersNoViewThatLacksADueChange(t *testing.T) {
	t.Parallel()
	store, wall, earlier := newStore(t), new(firewall), new(firewall)
	earlier.forgotten.Add(1)
	var dialsLeft atomic.Int64 // The outage ends as the last of them connects.
	var healedAt atomic.Pointer[time.Time]
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		healed := healedAt.Load()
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
	f.reach(store)
	if lacks {
		t.Errorf("version %d was due, and the feed offered %d", due, v.Snapshot.Version())
	}
}

// A dial that begins over 0.5 s after a cut has healed may be too late on a long link. And all
// that are under way reach a store that has stalled together, when it returns.
func TestAFollowerWhoseDialsGetNoAnswerBeginsTwoEachSecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute+time.Second/4)
		defer cancel()
		began := time.Now()
		var dials atomic.Int64
		dial := func(context.Context, string, string) (net.Conn, error) {
			if at, want := time.Since(began), time.Duration(dials.Add(1)-1)*time.Second/2; at != want {
				t.Errorf("a dial began after %v, want %v", at, want)
			}
			conn, _ := net.Pipe()
			return conn, nil
		}
		client := &http.Client{Transport: &http.Transport{DialContext: dial}}
		f := testkit.Must(feed.New(feed.Config{Name: "r", Identity: "test", Stores: []string{"http://member"}, HTTPClient: client}))
		testkit.Check(f.Run(ctx))
		if n := dials.Load(); n != 121 {
			t.Errorf("%d dials in a minute", n)
		}
	})
}
