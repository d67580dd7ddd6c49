package feed_test

import (
	"context"
	"net"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/tidemark/tidemark/feed"
)

// firewall drops, without a word, all that crosses connections from before it last forgot them.
type firewall struct{ forgotten atomic.Int64 }

type flow struct {
	net.Conn
	through *firewall
	opened  int64
}

func (f *firewall) dial(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, network, address)
	return flow{conn, f, f.forgotten.Load()}, err
}

func (f flow) dead() bool { return f.opened != f.through.forgotten.Load() }

func (f flow) Read(p []byte) (int, error) {
	for {
		if n, err := f.Conn.Read(p); err != nil || !f.dead() {
			return n, err
		}
	}
}

func (f flow) Write(p []byte) (int, error) {
	if f.dead() {
		return len(p), nil
	}
	return f.Conn.Write(p)
}

func TestAFollowerWhoseConnectionsAreForgottenOffersNoViewThatLacksADueChange(t *testing.T) {
	t.Parallel()
	store, wall := newStore(t), new(firewall)
	f := follow(t, store, feed.Config{HTTPClient: &http.Client{Transport: &http.Transport{DialContext: wall.dial}}})
	store.Put("clicks", "a")
	f.reach(store)
	f.missesNoChange(store, wall)
}
