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

// The first dial outlasts its request. Each ends as soon as the next begins, so
// a transport with a pool would offer every request the connection of the one before.
func TestAFollowerConnectsAfterADialThatEndsLate(t *testing.T) {
	t.Parallel()
	const endless = 20
	store := newStore(t)
	var dials atomic.Int64
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		n, began := dials.Add(1), time.Now()
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		for dials.Load() == n && t.Context().Err() == nil && (n == 1 || time.Since(began) < 200*time.Millisecond) {
			time.Sleep(time.Millisecond)
		}
		return conn, err
	}
	client := &http.Client{Transport: &http.Transport{DialContext: dial}}
	f := follow(t, store, feed.Config{Stores: store.URLs()[:1], HTTPClient: client})
	stats := f.until("connected", func(s feed.Stats) bool { return connectedToAll(s) || dials.Load() > endless })
	if !connectedToAll(stats) {
		t.Errorf("no session after %d dials: %+v", dials.Load(), stats)
	}
}
