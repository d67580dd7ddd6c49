package server

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/internal/sql/duck"
)

// Workers are tried every tryEvery while they fail. One or two failures may be of workers that were killed by chance.
const tryEvery, failuresToSuspend = 200 * time.Millisecond, 3

// doubtWorkers follows a failure that may be the statement's or the machine's.
func (e *engine) doubtWorkers() {
	select {
	case e.doubts <- struct{}{}:
	default:
	}
}

// watchWorkers has the server marked down while it cannot run even the simplest statement.
// Users' statements are no evidence of that, or one that crashes DuckDB would take every server down.
func (e *engine) watchWorkers(ctx context.Context, holder *client.Holder) {
	for backoff.Sleep(ctx, tryEvery) {
		select {
		case <-ctx.Done():
			return
		case <-e.doubts:
		}
		for failures := 1; ctx.Err() == nil; failures++ {
			err := e.db.Check(ctx)
			if fault, ok := errors.AsType[*duck.Error](err); err == nil || ok && fault.OutOfMemory() { // That is only to be busy.
				holder.Resume()
				break
			}
			if failures == failuresToSuspend {
				e.logger.Warn("the server is down until DuckDB runs statements again", "error", err)
				holder.Suspend(fmt.Errorf("DuckDB runs no statement: %w", err))
			}
			backoff.Sleep(ctx, tryEvery)
		}
	}
}
