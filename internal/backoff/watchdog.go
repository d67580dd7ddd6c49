package backoff

import (
	"context"
	"fmt"
	"time"
)

// Watchdog bounds the silences of a transfer, and not its length. The context that it returns ends
// unless alive is called within each limit. Its cause then wraps [context.DeadlineExceeded].
func Watchdog(ctx context.Context, limit time.Duration) (_ context.Context, alive, stop func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	timer := time.AfterFunc(limit, func() { cancel(fmt.Errorf("no reply for %v: %w", limit, context.DeadlineExceeded)) })
	return ctx, func() { timer.Reset(limit) }, func() { timer.Stop(); cancel(nil) }
}
