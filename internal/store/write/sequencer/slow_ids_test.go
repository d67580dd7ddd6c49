package sequencer

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/internal/backoff"
)

// slowIDs is a log whose read and write of the count of ids take 2 s each.
type slowIDs struct{ Log }

func (slowIDs) ReserveIDs(ctx context.Context, _ uint64) (uint64, error) {
	backoff.Sleep(ctx, 4*time.Second)
	return 7, ctx.Err()
}

func TestIDsAreReservedInASlowStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ids := idBlock{turn: make(chan struct{}, 1)}
		if first, err := ids.take(t.Context(), slowIDs{}, 1); err != nil || first != 7 {
			t.Errorf("got id %d, %v", first, err)
		}
	})
}
