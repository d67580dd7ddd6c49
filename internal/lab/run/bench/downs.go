package bench

import (
	"context"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/backoff"
)

// awaitAllDown returns when the store was first seen to list every server as down, or the zero time once ctx ends.
func (b *Bench) awaitAllDown(ctx context.Context) time.Time {
	for store := b.Store(); backoff.Sleep(ctx, 100*time.Millisecond); {
		if allDown(ctx, store) {
			return time.Now()
		}
	}
	return time.Time{}
}

func allDown(ctx context.Context, store *client.Store) bool {
	servers, err := store.Servers(ctx, nil)
	if err != nil {
		return false
	}
	defer servers.Close()
	for s, err := range servers.All() {
		if err != nil || s.State != client.Down {
			return false
		}
	}
	return true
}
