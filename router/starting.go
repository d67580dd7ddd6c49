package router

import (
	"net/http"

	"github.com/tidemark/tidemark/internal/netx"
	"github.com/tidemark/tidemark/internal/netx/httpx"
	"github.com/tidemark/tidemark/scatter"
)

// startingHandler answers for a router that waits for its disk. It gives no status, from which
// a restore would take it for a router that has served nothing.
func (r *Router) startingHandler() http.Handler {
	const reason = "the router is reading its folder"
	refuse := http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		httpx.JSON(w, http.StatusServiceUnavailable, map[string]any{
			"status": scatter.Refused, "reason": scatter.NotReady, "error": reason, "version": nil, "stale": true, "router": r.cfg.Name,
		})
	})
	mux := httpx.Starting(reason)
	for _, e := range endpoints {
		mux.Handle("POST "+e.Path, r.network.Guard(netx.Read, refuse))
	}
	return mux
}
