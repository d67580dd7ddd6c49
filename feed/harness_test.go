package feed_test

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"go.uber.org/goleak"

	"github.com/tidemark/tidemark/feed"
	"github.com/tidemark/tidemark/internal/feed/feedtest"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// patience ends a hang. It times nothing.
const patience = time.Minute

const storeCheckpoints = "tidemark_feedserver_checkpoints_sent_total"

func newStore(t testing.TB) *feedtest.Store {
	store := feedtest.Start("test", 3)
	t.Cleanup(store.Close)
	return store
}

// follower is a running feed with its handler on a socket.
type follower struct {
	*feed.Feed
	t    testing.TB
	stop func()
}

// follow fills in what cfg leaves out. wrap, if given, stands in front of the handler.
func follow(t testing.TB, store *feedtest.Store, cfg feed.Config, wrap ...func(http.Handler) http.Handler) follower {
	t.Helper()
	return followPrepared(t, store, cfg, func(*feed.Feed) {}, wrap...)
}

// followUntil returns a follower whose loop has stopped at its first view, until busy is closed.
func followUntil(t testing.TB, store *feedtest.Store, cfg feed.Config, busy stall) follower {
	t.Helper()
	f := followPrepared(t, store, cfg, func(f *feed.Feed) { f.LogFromLoop(slog.New(slog.NewTextHandler(busy, nil))) })
	f.until("caught up", func(feed.Stats) bool { return f.Published().Snapshot != nil })
	return f
}

func followPrepared(t testing.TB, store *feedtest.Store, cfg feed.Config, prepare func(*feed.Feed), wrap ...func(http.Handler) http.Handler) follower {
	t.Helper()
	server := httptest.NewUnstartedServer(nil)
	cfg.Name, cfg.Advertise = server.Listener.Addr().String(), "http://"+server.Listener.Addr().String()
	if cfg.Identity == "" {
		cfg.Identity = store.Identity
	}
	if cfg.Stores == nil {
		cfg.Stores = store.URLs()
	}
	f, err := feed.New(cfg)
	if err != nil {
		t.Fatal(err)
	}
	prepare(f)
	server.Config.Handler = f.Handler()
	for _, w := range wrap {
		server.Config.Handler = w(server.Config.Handler)
	}
	server.Start()
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { _ = f.Run(ctx) })
	stop := sync.OnceFunc(func() { cancel(); running.Wait(); server.CloseClientConnections(); server.Close() })
	t.Cleanup(stop)
	return follower{f, t, stop}
}

// reach waits for the store's head, and checks the content.
func (f follower) reach(store *feedtest.Store) *feed.View {
	f.t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	head := store.Head()
	v, err := f.WaitVersion(ctx, head.Position.Version)
	if err != nil {
		f.t.Fatalf("version %d: %v: %+v", head.Position.Version, err, f.Stats())
	}
	if v.Snapshot.Digest() != head.Snapshot.Digest() || v.Snapshot.Verify() != nil {
		f.t.Fatalf("version %d differs from the store's", v.Snapshot.Version())
	}
	return v
}

func (f follower) until(what string, ok func(feed.Stats) bool) feed.Stats {
	f.t.Helper()
	for deadline := time.Now().Add(patience); ; time.Sleep(5 * time.Millisecond) {
		if stats := f.Stats(); ok(stats) {
			return stats
		} else if time.Now().After(deadline) {
			f.t.Fatalf("never %s: %+v", what, stats)
		}
	}
}
