package api

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/netx"
	"github.com/tidemark/tidemark/internal/store/ops"
	"github.com/tidemark/tidemark/internal/store/refusal"
	"github.com/tidemark/tidemark/internal/store/servers/copies"
	"github.com/tidemark/tidemark/placement"
)

const holdingsTimeout = 2 * time.Second

// checkUnlisted refuses to drain a server that keeps a last copy which is no
// longer listed on it. The placement does not show those, so the server is asked.
// The op itself judges one that is known to be stopped.
func (a *API) checkUnlisted(ctx context.Context, request client.Drain) error {
	if request.Force {
		return nil
	}
	if err := a.sync(ctx, syncTimeout); err != nil {
		return err
	}
	_, head := a.History.Head()
	server, known := head.ServerByName(request.Server)
	if !known || server.External || !server.Alive {
		return nil
	}
	released, err := a.releasedOn(ctx, server)
	// Read again, since a copy may have been released while the server answered.
	_, head = a.History.Head()
	if err != nil {
		a.Logger.Warn("a server that is to be drained did not say what it holds", "server", server.Name, "cause", err)
		if err := ops.CheckUnasked(head, server); err != nil {
			return refusal.New(refusal.NeedsForce, "%v, or set force", err)
		}
	}
	fleet := copies.FleetOf(head)
	last := slices.DeleteFunc(released, func(h client.Holding) bool {
		s, listed := head.Table(h.Table).Lookup(h.Name)
		return !listed || fleet.Safety(s.Online, s.Disabled).AllowsUnload()
	})
	if len(last) == 0 {
		return nil
	}
	return refusal.New(refusal.NeedsForce, "server %q keeps the last confirmed copy of %d segments that are no longer listed on it, such as %q in table %q; "+
		"give them replicas first, or set force", server.Name, len(last), last[0].Name, last[0].Table)
}

// releasedOn returns the copies that a server is waiting to unload.
func (a *API) releasedOn(ctx context.Context, server placement.Server) (released []client.Holding, _ error) {
	ctx, cancel := context.WithTimeout(ctx, holdingsTimeout)
	defer cancel()
	url := server.Address
	if !strings.Contains(url, "://") {
		url = a.Network.URL(url)
	}
	hc := a.Network.HTTPClient(netx.Servers)
	defer hc.CloseIdleConnections()
	stream, err := client.ListHoldings(ctx, hc, url)
	if err != nil {
		return nil, err
	}
	defer stream.Close()
	for h, err := range stream.All() {
		if err != nil {
			return released, err
		}
		if h.State == client.Released {
			released = append(released, h)
		}
	}
	return released, nil
}
