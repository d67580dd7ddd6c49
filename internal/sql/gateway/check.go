package gateway

import (
	"context"

	"github.com/tidemark/tidemark/client"
)

// check tries what a statement needs beyond what the router checks, from any refusal until that works.
func (g *Gateway) check(ctx context.Context) (fault string) {
	if !g.doubted.Swap(false) {
		return ""
	}
	if _, err := client.NodeStatus(ctx, g.toRouter.HTTP, g.toRouter.URL); err != nil {
		fault = "its router does not answer"
	} else if g.tryDatabase(ctx) != nil && ctx.Err() == nil { // To wait for a worker is only to be busy.
		fault = "its DuckDB runs no statement"
	}
	if fault != "" {
		g.doubted.Store(true)
	}
	return fault
}

func (g *Gateway) tryDatabase(ctx context.Context) error {
	conn, err := g.db.Connect()
	if err != nil {
		return err
	}
	defer conn.Close()
	_, err = conn.Row(ctx, "SELECT 'text'")
	return err
}
