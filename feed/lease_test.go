package feed_test

import (
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/tidemark/tidemark/feed"
	"github.com/tidemark/tidemark/internal/feed/feedtest"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestAFeedWhoseLoopIsStuckOffersNoViewThatLacksADueChange(t *testing.T) {
	t.Parallel()
	store := newStore(t)
	f := follow(t, store, feed.Config{})
	f.reach(store)
	time.Sleep(time.Second) // Of good contact.
	defer f.BlockLoop()()
	version := store.Put("clicks", "a")
	time.Sleep(2 * time.Second)
	if v := f.View(); v.Snapshot != nil || !errors.Is(v.Err(), feed.ErrCatchingUp) {
		t.Errorf("version %d is due, and the feed offers %+v", version, f.Stats())
	}
}

func TestABlockedLogDoesNotStopTheFeed(t *testing.T) {
	t.Parallel()
	store, blocked := newStore(t), make(stall)
	defer close(blocked)
	f := follow(t, store, feed.Config{Logger: slog.New(slog.NewTextHandler(blocked, nil))})
	f.reach(store)
	store.Put("clicks", "a")
	f.reach(store)
}

func TestACheckpointThatKeepsArrivingIsNotTakenForStalled(t *testing.T) {
	t.Parallel()
	store, link := newStore(t), &narrowLink{Limiter: rate.NewLimiter(8_000, packetSize)}
	names := make([]string, 3000) // About 80 kB.
	for i := range names {
		names[i] = rand.Text()
	}
	version := store.Put("orders", names...)
	f := follow(t, store, feed.Config{HTTPClient: &http.Client{Transport: &http.Transport{DialContext: link.dial}}})
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	if _, err := f.WaitVersion(ctx, version); err != nil {
		t.Fatalf("%v: %+v", err, f.Stats())
	}
}

func TestWritersGoOnPastAFeedWhoseLoopIsWedged(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	store := newStore(t)
	f := follow(t, store, feed.Config{})
	f.reach(store)
	time.Sleep(time.Second) // Of good contact.
	unblock := sync.OnceFunc(f.BlockLoop())
	defer unblock()
	version := store.Put("clicks", "a")
	f.until("let writers go", func(s feed.Stats) bool {
		return s.Stale && !slices.ContainsFunc(store.Members, func(m *feedtest.Member) bool { return m.Feed.Rear("", 0).Lacks(version) })
	})
	if f.View().Snapshot != nil {
		t.Errorf("writers have gone on, and the feed offers %+v", f.Stats())
	}
	unblock()
	f.reach(store)
}
