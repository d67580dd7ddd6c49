package gateway

// A cold server leaves its share of a scan to another replica, and the router does not go back to it. If that replica hangs,
// the scan would wait out the statement's timeout, though the cold server could answer in SQL, or is warm by then.

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/placement"
)

// scanPatience is how long a scan waits before what is known of servers is looked at. A server that
// only stalls is back by then, and to leave it out would cost the work so far, or send the statement to DuckDB.
const scanPatience = 4 * time.Second

// lookEvery is how often that is looked at again.
const lookEvery = 250 * time.Millisecond

// fallenError names the servers that a scan was stopped for. They may have replied by the time that it has stopped,
// and are left out all the same, so that it begins again at most once for each.
type fallenError struct{ names []string }

func (fallenError) Error() string { return "a server is silent, or has been marked down" }

// queryPastFallen is [attempt.query] for a scan. One that waits while servers are silent or marked down is sent again without them, on the same version.
// If it then lacks a segment, DuckDB's way asks every replica, so a pause of the only one costs no answer.
func (a *attempt) queryPastFallen(ctx context.Context, q client.RouteQuery) (client.Answer, error) {
	for began := time.Now(); ; {
		sending, cancel := context.WithCancelCause(ctx)
		excluded := q.ExcludeServers
		timer := time.AfterFunc(scanPatience, func() {
			names := a.fallenSince(began, excluded)
			for ; names == nil; names = a.fallenSince(began, excluded) {
				if !backoff.Sleep(sending, lookEvery) {
					return
				}
			}
			cancel(fallenError{names})
		})
		answer, err := a.query(sending, q)
		timer.Stop()
		cancel(nil)
		fallen, stopped := errors.AsType[fallenError](context.Cause(sending))
		if err == nil || !stopped {
			return answer, err
		}
		q.ExcludeServers = slices.Concat(excluded, fallen.names)
	}
}

// fallenSince names, but for some, the servers that are up in the attempt's version, and that the router has since found silent or the store has marked down.
func (a *attempt) fallenSince(began time.Time, but []string) (names []string) {
	latest := a.router.Feed().View().Snapshot
	for server := range a.snapshot.Servers() {
		fell := a.router.RestedSince(server.ID, began) || latest != nil && latest.ServerState(server.ID) == placement.Down
		if fell && server.State() != placement.Down && !slices.Contains(but, server.Name) {
			names = append(names, server.Name)
		}
	}
	return names
}
