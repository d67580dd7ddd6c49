package router

import "github.com/tidemark/tidemark/client"

// Store returns a new client of the router's store, which follows its members as they move.
func (r *Router) Store() *client.Store {
	return &client.Store{URLs: r.cfg.Stores, Identity: r.cfg.Identity, HTTP: r.toStores}
}
