package api

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/netx"
	"github.com/tidemark/tidemark/internal/protocol/holdings"
	"github.com/tidemark/tidemark/internal/store/ops"
	"github.com/tidemark/tidemark/internal/store/refusal"
	"github.com/tidemark/tidemark/internal/store/servers/copies"
	"github.com/tidemark/tidemark/internal/store/servers/roster"
	"github.com/tidemark/tidemark/placement"
)

const holdingsTimeout = 2 * time.Second

// checkUnlisted refuses to drain a server that keeps the last copy of a segment which is listed
// on external servers alone, or which a restored store has forgotten. The op judges every other
// segment by the placement. That cannot show these copies, so the server is asked.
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
	fleet := copies.FleetOf(head)
	var last, lost int
	var example, orphan client.Holding
	partial, err := a.eachHolding(ctx, server, func(h client.Holding) {
		s, listed := head.Table(h.Table).Lookup(h.Name)
		// A listed name may stand for older data.
		if s.ID != h.ID && mayBeOrphan(h.State, copies.OrphansOf(server)) {
			lost++
			orphan = h
		}
		// Any state counts here, since it is only what the server has heard since it started.
		if r := copies.Of(&s); listed && fleet.OnlyClaimed(r) && !fleet.AllowsUnload(r) {
			last++
			example = h
		}
	})
	if last > 0 {
		return refusal.New(refusal.NeedsForce, "server %q keeps the last confirmed copy of %d segments that are no longer listed on it, such as %q in table %q; "+
			"give them replicas first, or set force", server.Name, last, example.Name, example.Table)
	}
	if lost > 0 {
		return refusal.New(refusal.NeedsForce, "server %q keeps %d orphans that no table lists, such as %q in table %q; "+
			"add them again if they were lost, and not dropped or replaced; or release them with DELETE %s/orphans on that server, or set force", server.Name, lost, orphan.Name, orphan.Table, client.HoldingsPath)
	}
	if partial && copies.OrphansOf(server) != copies.NoOrphans {
		return refusal.New(refusal.NeedsForce, "server %q may keep orphans that it cannot list, since its storage lacks them for now or its record of them is lost; "+
			"look for them in its storage, and then release them with DELETE %s/orphans on that server, or set force", server.Name, client.HoldingsPath)
	}
	if err == nil {
		return nil
	}
	a.Logger.Warn("a server that is to be drained did not say what it holds", "server", server.Name, "cause", err)
	if doubt := ops.CheckUnanswered(head, server, fmt.Sprintf("did not say what it holds (%v)", err)); doubt != nil {
		return refusal.New(refusal.NeedsForce, "%v, or set force", doubt)
	}
	return nil
}

// mayBeOrphan judges a copy that no table lists. A server takes its orphans for kept until it
// has been compared with a restored store's listing, and while a change that may fail has ordered them.
func mayBeOrphan(state client.HoldingState, known copies.Orphans) bool {
	return state == client.Orphan || known == copies.UnknownOrphans || known == copies.SomeOrphans && state == client.Kept
}

// eachHolding visits the copies that a server says it has, and reports whether it says that there may be more.
func (a *API) eachHolding(ctx context.Context, server placement.Server, visit func(client.Holding)) (partial bool, _ error) {
	ctx, cancel := context.WithTimeout(ctx, holdingsTimeout)
	defer cancel()
	url := server.Address
	if !strings.Contains(url, "://") {
		url = a.Network.URL(url)
	}
	hc := a.Network.HTTPClient(netx.Servers)
	defer hc.CloseIdleConnections()
	listing := &ownListing{next: hc.Transport, roster: a.Roster, server: server.Name}
	own := &http.Client{Transport: listing, CheckRedirect: hc.CheckRedirect}
	stream, err := client.ListHoldings(ctx, own, url)
	if err != nil {
		return false, err
	}
	defer stream.Close()
	for h, err := range stream.All() {
		if err != nil {
			return listing.partial, err
		}
		visit(h)
	}
	return listing.partial, nil
}

// ownListing fails a listing that is not one server's own. Another may answer at its address.
type ownListing struct {
	next   http.RoundTripper
	roster *roster.Roster
	server string
	// partial is set by a reply with a [holdings.PartialHeader].
	partial bool
}

func (o *ownListing) RoundTrip(r *http.Request) (*http.Response, error) {
	resp, err := o.next.RoundTrip(r)
	if err != nil || resp.StatusCode != http.StatusOK {
		return resp, err
	}
	if tag := resp.Header.Get(holdings.ServerHeader); !o.roster.Signs(o.server, tag) {
		return nil, errors.Join(fmt.Errorf("another server answers at its address: %.200q", tag), resp.Body.Close())
	}
	o.partial = resp.Header.Get(holdings.PartialHeader) != ""
	return resp, nil
}
