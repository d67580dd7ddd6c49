package dataserver_test

import (
	"context"
	"testing"

	"github.com/tidemark/tidemark/dataserver"
	"github.com/tidemark/tidemark/internal/protocol/datawire"
)

func TestAClientThatHoldsEveryWorkerGivesOneUpAndLosesNoQuery(t *testing.T) {
	g := newGate()
	c := start(t, dataserver.Config{Workers: 2}, func(ctx context.Context, result *dataserver.Result, r *dataserver.Request) error {
		err := g.query(ctx, result, r)
		if err != nil { // None of this may reach the second run.
			clear(r.Payload)
			return write(result, []byte("half"))
		}
		return nil
	}).connect()
	for tag := range uint32(2) {
		c.send(tag+1, request("slow", 1))
		receive(t, g.entered)
	}
	other := request("quick", 1)
	other.Flow = 7
	c.send(3, other)
	if got := receive(t, g.entered); got != "quick" {
		t.Errorf("the worker went to %q", got)
	}
	close(g.release)
	for range 3 {
		if f := c.next(); f.Kind != datawire.Result || string(f.Body) != []string{1: "slow", "slow", "quick"}[f.tag] {
			t.Errorf("request %d ended with kind %d and %q", f.tag, f.Kind, f.Body)
		}
	}
}
