package gateway

import (
	"net/http"

	"github.com/tidemark/tidemark/internal/sql/tenant"
)

// ToRouter returns the client by which parts are sent.
func (g *Gateway) ToRouter() *http.Client { return g.toRouter.HTTP }

// ServeSQL answers a request as it does once a token has given the grant.
func (g *Gateway) ServeSQL(w http.ResponseWriter, r *http.Request, grant *tenant.Grant) {
	g.serveSQL(w, r, grant)
}
