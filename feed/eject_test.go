package feed_test

import (
	"errors"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/feed"
	"github.com/tidemark/tidemark/internal/protocol/feedwire"
)

// door fails new connections while it is shut, and leaves the open ones alone.
type door struct{ shut atomic.Bool }

func (d *door) RoundTrip(r *http.Request) (*http.Response, error) {
	if d.shut.Load() {
		return nil, errors.New("shut")
	}
	return (&http.Transport{DisableKeepAlives: true}).RoundTrip(r)
}

func TestAnEjectedFollowerRefusesEvenWhileCutOffUntilItHasCaughtUp(t *testing.T) {
	t.Parallel()
	store, way := newStore(t), new(door)
	f := follow(t, store, feed.Config{HTTPClient: &http.Client{Transport: way}})
	store.Put("clicks", "a")
	served := f.reach(store).Snapshot.Version()
	way.shut.Store(true)

	f.Eject(served) // This order has come too late to be of use.
	store.Put("clicks", "b")
	served = f.reach(store).Snapshot.Version()

	f.Eject(served + 1)
	f.until("left", func(s feed.Stats) bool { return !s.Ready && s.Head == 0 })
	store.Put("clicks", "c")
	time.Sleep(feedwire.CutOffAfter + 200*time.Millisecond)
	if _, named := f.View().Version(); named || !errors.Is(f.View().Err(), feed.ErrCatchingUp) || f.Stats().Floor != served {
		t.Errorf("it does not refuse as after a restart: %+v", f.Stats())
	}
	way.shut.Store(false)
	f.reach(store)
}
