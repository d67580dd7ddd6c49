package backoff_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/internal/backoff"
)

func TestALimitGrowsToFitASlowCallAndShrinksAfterAQuickOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limit := backoff.Limit{Shortest: time.Second, Longest: 5 * time.Second}
		for i, try := range []struct{ needs, gets time.Duration }{{3, 1}, {3, 2}, {3, 3}, {3, 3}, {60, 5}, {60, 5}, {0, 0}, {60, 1}} {
			began := time.Now()
			err := limit.Try(t.Context(), func(ctx context.Context) error {
				backoff.Sleep(ctx, try.needs*time.Second)
				return ctx.Err()
			})
			if took := time.Since(began); took != try.gets*time.Second || (err == nil) != (try.gets == try.needs) {
				t.Errorf("try %d ended after %v with %v, want %d s", i, took, err, try.gets)
			}
		}
	})
}
