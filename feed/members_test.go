package feed_test

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/tidemark/tidemark/feed"
	"github.com/tidemark/tidemark/internal/netx/moved"
)

func TestAFollowerOfAStoreThatHasGrownOffersNoViewThatLacksADueChange(t *testing.T) {
	t.Parallel()
	store, wall := newStore(t), new(firewall)
	given := store.URLs()[:1]
	store.Listed.Store(&given)
	var silent atomic.Bool
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		switch {
		case "http://"+address != given[0]:
			return new(net.Dialer).DialContext(ctx, network, address)
		case silent.Load():
			<-t.Context().Done()
			return nil, t.Context().Err()
		}
		return wall.dial(ctx, network, address)
	}
	direct := &http.Client{Transport: &http.Transport{DialContext: dial, DisableKeepAlives: true}}
	f := follow(t, store, feed.Config{Stores: given, HTTPClient: moved.Follow(t.Context(), direct, store.Identity, given, slog.New(slog.DiscardHandler))})
	f.until("learnt the first members", func(feed.Stats) bool { return store.Awaited.Load() })
	follows := func(want []string) func(feed.Stats) bool {
		return func(s feed.Stats) bool {
			return connectedToAll(s) && slices.EqualFunc(s.Members, want, func(m feed.MemberStats, url string) bool { return m.URL == url })
		}
	}
	for _, members := range [][]string{store.URLs()[:2], given, store.URLs()} {
		store.Listed.Store(&members)
		f.until("followed each member", follows(members))
	}
	store.Put("clicks", "a")
	f.reach(store)
	silent.Store(true)
	f.missesNoChange(store, wall)
}
