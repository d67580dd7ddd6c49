package gateway

import (
	"context"
	"net/http"
	"time"

	"github.com/tidemark/tidemark/internal/sql/tenant"
)

// ToRouter returns the client by which parts are sent.
func (g *Gateway) ToRouter() *http.Client { return g.toRouter.HTTP }

// TakeAllAsLarge has it use rounds, sieves and all cores for a test's few rows.
func (g *Gateway) TakeAllAsLarge() { g.sizes = sizes{manyRows: 1, leaders: 4, candidates: 64} }

// KeepDeclines has it remember them for longer than any test.
func (g *Gateway) KeepDeclines() { g.sizes.declineLasts = time.Hour }

// SetMemory changes what it takes DuckDB's memory to be.
func (g *Gateway) SetMemory(bytes int64) { g.cfg.Memory = bytes }

// ServeSQL answers a request as it does once a token has given the grant.
func (g *Gateway) ServeSQL(w http.ResponseWriter, r *http.Request, grant *tenant.Grant) {
	g.serveSQL(w, r, grant)
}

// Watched follows an answer as [Gateway.Ask] does, and tells it its id.
func (g *Gateway) Watched(ctx context.Context, answer func(id string) Answer) Answer {
	return g.watched(ctx, Statement{}, func(ctx context.Context, _ Statement) Answer { return answer(watchIn(ctx).id) })
}

// SelectAtMost sets how many rows a statement's selections may have.
func (g *Gateway) SelectAtMost(rows int64) { g.sizes.fewRows = rows }
