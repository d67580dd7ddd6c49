package gateway

// This file lets a tenant list and cancel its own statements, on the port that takes its SQL.
// It is shown none of their parts, whose records name servers, and say whether another tenant's query shared the run.

import (
	"errors"
	"maps"
	"net/http"
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/netx/httpx"
	"github.com/tidemark/tidemark/internal/sql/tenant"
)

// keptSlow is for all tenants together. listedOwn bounds each list of a reply.
const keptSlow, listedOwn = 1024, 100

// ownRecord is that of a slow statement.
type ownRecord struct {
	owner  tenant.Owner
	record client.QueryRecord
}

func newSlowRecords() *lru.Cache[string, ownRecord] {
	records, _ := lru.New[string, ownRecord](keptSlow) // That is above zero.
	return records
}

func (g *Gateway) keepOwn(grant *tenant.Grant, record client.QueryRecord) {
	if g.NeedsToken() && grant != nil {
		g.slow.Add(record.RequestID, ownRecord{grant.Owner(), record})
	}
}

// guardOwn serves nobody without tokens. All clients are then one, and any reader could cancel another's statement.
func (g *Gateway) guardOwn(serve func(http.ResponseWriter, *http.Request, *tenant.Grant)) http.Handler {
	if g.NeedsToken() {
		return g.guard(serve)
	}
	return http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		httpx.Error(w, http.StatusForbidden, errors.New("this gateway takes no tokens, so only its router's port lists and cancels statements"))
	})
}

// ownedBy returns a token's statements that are under way, oldest first. An empty id matches all.
func (ws *watches) ownedBy(grant *tenant.Grant, id string) []*watch {
	ws.mu.Lock()
	all := maps.Clone(ws.byID)
	maps.Copy(all, ws.streamed)
	ws.mu.Unlock()
	owner := grant.Owner()
	maps.DeleteFunc(all, func(_ string, w *watch) bool {
		return id != "" && w.id != id || w.grant == nil || w.grant.Client != grant.Client || w.grant.Owner() != owner
	})
	return slices.SortedFunc(maps.Values(all), func(a, b *watch) int { return a.began.Compare(b.began) })
}

func (g *Gateway) serveOwn(w http.ResponseWriter, r *http.Request, grant *tenant.Grant) {
	id, owner := r.URL.Query().Get("request_id"), grant.Owner()
	running := g.watches.ownedBy(grant, id)
	own := client.Queries{SlowAfterMS: g.router.SlowAfter().Milliseconds(), Running: []client.QueryRecord{}, Slow: []client.QueryRecord{}}
	own.Unlisted = max(0, len(running)-listedOwn)
	for _, statement := range slices.Backward(running[:len(running)-own.Unlisted]) {
		own.Running = append(own.Running, g.shown(grant, statement.record()))
	}
	for _, kept := range slices.Backward(g.slow.Values()) {
		if kept.owner == owner && (id == "" || kept.record.RequestID == id) && len(own.Slow) < listedOwn {
			own.Slow = append(own.Slow, g.shown(grant, kept.record))
		}
	}
	httpx.JSON(w, http.StatusOK, own)
}

// shown returns what a token may know of its own statement.
func (g *Gateway) shown(grant *tenant.Grant, record client.QueryRecord) client.QueryRecord {
	record.Router = g.cfg.Router.Name
	if grant.HidesRows() { // As in an answer, the phases would show whether the scan declined.
		record.Statement = &client.StatementTimings{Total: record.Timings.Total}
		if record.Doing != "" {
			record.Doing = "running"
		}
	}
	return record
}

// cancelOwn takes another's statement for one that does not exist.
func (g *Gateway) cancelOwn(w http.ResponseWriter, r *http.Request, grant *tenant.Grant) {
	id, cancelled := r.URL.Query().Get("request_id"), false
	if id == "" {
		httpx.Error(w, http.StatusBadRequest, errors.New("request_id is required"))
		return
	}
	if len(g.watches.ownedBy(grant, id)) > 0 {
		var err error
		if cancelled, err = g.toRouter.Cancel(r.Context(), id); err != nil { // Only the router can stop a streamed one.
			httpx.Error(w, http.StatusServiceUnavailable, errors.New("the gateway's router did not take the request"))
			return
		}
	}
	httpx.JSON(w, http.StatusOK, map[string]bool{"cancelled": cancelled})
}
