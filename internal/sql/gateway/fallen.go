package gateway

// A cold server leaves its share of a scan to another replica, and the router does not go back to it. If that replica hangs,
// the scan would wait out the statement's timeout, though the cold server could answer in SQL, or is warm by then.

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/placement"
)

// scanPatience is how long a scan waits before the store's word on servers is looked at. Nearly all have ended by then.
const scanPatience = time.Second

var errServerFell = errors.New("a server has been marked down")

// queryPastFallen is [attempt.query] for a scan. One that waits while servers are marked down is sent again without them, on the same version.
func (a *attempt) queryPastFallen(ctx context.Context, q client.RouteQuery) (client.Answer, error) {
	for {
		sending, cancel := context.WithCancelCause(ctx)
		excluded := q.ExcludeServers
		timer := time.AfterFunc(scanPatience, func() {
			for view := a.router.Feed().View(); a.fallenBy(view.Snapshot, excluded) == nil; view = a.router.Feed().View() {
				select {
				case <-view.Replaced():
				case <-sending.Done():
					return
				}
			}
			cancel(errServerFell)
		})
		answer, err := a.query(sending, q)
		timer.Stop()
		cancel(nil)
		if err == nil || !errors.Is(context.Cause(sending), errServerFell) {
			return answer, err
		}
		q.ExcludeServers = slices.Concat(excluded, a.fallenBy(a.router.Feed().View().Snapshot, excluded))
	}
}

// fallenBy names the servers that are down in a later snapshot, if there is one, and not in the attempt's, but for some.
func (a *attempt) fallenBy(later *placement.Snapshot, but []string) (names []string) {
	for server := range a.snapshot.Servers() {
		if later != nil && server.State() != placement.Down && later.ServerState(server.ID) == placement.Down && !slices.Contains(but, server.Name) {
			names = append(names, server.Name)
		}
	}
	return names
}
