package cli

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

func TestAStallLastsUntilItIsInterruptedWhateverOverlapsIt(t *testing.T) {
	t.Parallel()
	c, sh := start(t, clustertest.Options{Stores: 1, Routers: 1})
	sh.piping(`{"op":"add","table":"t","segment":"g","growing":true,"replicas":["server-000"]}`).run("apply")
	sh.answers(1, "t")
	progress := func() int64 { return ask[client.Answer](sh, "query", "t").Progress }

	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	ended := make(chan error)
	go func() {
		_, err := c.Inject(ctx, "stall", "server-000", time.Hour)
		ended <- err
	}()
	var stalledAt int64
	clustertest.Eventually(t, time.Minute, func() error {
		last := stalledAt
		asked := time.Now()
		stalledAt = progress()
		if stalledAt != last || asked.Sub(time.UnixMilli(stalledAt)) < time.Second {
			return errors.New("the consumer has not stopped")
		}
		return nil
	})

	_, err := c.Inject(t.Context(), "stall", "server-000", time.Millisecond)
	must(t, err)
	if got := progress(); got != stalledAt {
		t.Errorf("a shorter stall moved the progress from %d to %d", stalledAt, got)
	}

	interrupt()
	if err := <-ended; !errors.Is(err, context.Canceled) {
		t.Errorf("the stall ended with %v", err)
	}
	if got := progress(); got <= stalledAt {
		t.Errorf("the progress is still %d after the interruption", got)
	}
}
