package gateway

import "net/http"

// ToRouter returns the client by which parts are sent.
func (g *Gateway) ToRouter() *http.Client { return g.toRouter.HTTP }
