package dataserver_test

import (
	"context"
	"testing"

	"github.com/tidemark/tidemark/dataserver"
	"github.com/tidemark/tidemark/internal/protocol/datawire"
	"github.com/tidemark/tidemark/internal/testkit"
)

// The engine breaks the rule on [dataserver.Result.Body]. Its first query stands still between its defer and its return, as if preempted.
func TestAnEngineThatPoolsItsResultWithDeferGivesNoQueryAnothersRows(t *testing.T) {
	const first, second = `"one"`, `"two"`
	pool, pooled, resume := make(chan []byte, 1), make(chan struct{}), make(chan struct{})
	pool <- nil
	c := start(t, dataserver.Config{}, func(ctx context.Context, r *dataserver.Request) (dataserver.Result, error) {
		body := append((<-pool)[:0], r.Payload...)
		defer func() {
			pool <- body
			if string(r.Payload) == first {
				close(pooled)
				select {
				case <-resume:
				case <-ctx.Done():
				}
			}
		}()
		return dataserver.Result{Body: body}, nil
	}).connect()
	c.send(1, request(first, 1))
	receive(t, pooled)
	c.send(2, request(second, 1))
	if got := string(c.expect(2, datawire.Result).Body); got != second {
		t.Fatalf("the second query got %s", got)
	}
	receive(t, pool) // The race detector cannot see the order that the socket gives.
	close(resume)
	testkit.KnownBug(t, "a query gets another's rows from a buffer that its engine pooled before returning it", string(c.expect(1, datawire.Result).Body) == second)
}
