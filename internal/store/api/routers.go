package api

import (
	"context"
	"net/http"
	"net/url"
	"sync"

	"github.com/tidemark/tidemark/internal/store/refusal"
)

const retireRouterPath = "/routers"

// retireRouter takes a router off every member's list. It needs no quorum. A
// member that misses it is outvoted by the others' later word.
func (a *API) retireRouter(c call) error {
	name := c.query.Get("name")
	if name == "" {
		return refusal.New(refusal.Malformed, "parameter name is missing")
	}
	ctx, cancel := context.WithTimeout(c.Context(), clusterTimeout)
	defer cancel()
	var others sync.WaitGroup
	for _, member := range a.Peers.Others() {
		others.Go(func() {
			_ = a.Peers.Call(ctx, member, http.MethodDelete, retireRouterPath+"?name="+url.QueryEscape(name), nil, new(struct{}))
		})
	}
	a.Routers.Retire(name)
	others.Wait()
	a.Logger.Info("retired a router", "router", name, "writer", c.from.Writer, "request_id", c.from.RequestID)
	return c.reply(struct{}{})
}

func (a *API) retireRouterHere(c call) error {
	a.Routers.Retire(c.query.Get("name"))
	return c.reply(struct{}{})
}
