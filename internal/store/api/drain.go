package api

import (
	"context"
	"encoding/json"
	"fmt"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/internal/store/feedserver"
	"github.com/tidemark/tidemark/internal/store/servers/ledger"
)

const (
	drainTimeout = 30 * time.Second
	accountWait  = 3 * time.Second
)

func (a *API) drain(c call) error {
	var request client.Drain
	if err := c.decode(&request); err != nil {
		return err
	}
	version, err := a.commitDrain(c, request)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(c.Context(), drainTimeout)
	defer cancel()
	routers := func() []feedserver.Follower { return mergeFollowers(a.reports(c.Context())) }
	done, err := awaitDrain(ctx, version, a.Intake.WaitRouters, routers)
	if err != nil {
		return fmt.Errorf("the server is draining from version %d, but a connected router lacks that: %w", version, err)
	}
	a.Logger.Info("drained", "server", request.Server, "version", version, "writer", c.from.Writer, "request_id", c.from.RequestID)
	return c.reply(done)
}

// commitDrain marks the server.
func (a *API) commitDrain(c call, request client.Drain) (uint64, error) {
	if !request.Force {
		a.awaitAccount(c.Context(), request.Server)
	}
	body, err := json.Marshal(client.Change{
		ID: request.ID, Base: request.Base,
		Ops: []client.Op{{Op: client.OpDrain, Server: request.Server}}, Force: request.Force,
	})
	if err != nil {
		return 0, err
	}
	return a.Intake.Write(c.Context(), body, c.from)
}

// awaitAccount gives a running server a moment to report, as it does when it has just started or released its orphans.
func (a *API) awaitAccount(ctx context.Context, name string) {
	ctx, cancel := context.WithTimeout(ctx, accountWait)
	defer cancel()
	for _, head := a.History.Head(); head != nil; _, head = a.History.Head() {
		server, _ := head.ServerByName(name)
		account, given := ledger.AccountOf(head, server.ID)
		if !server.Heard() || given && !account.Orphans && account.InDoubt.Count == 0 || !backoff.Sleep(ctx, 20*time.Millisecond) {
			return
		}
	}
}

// awaitDrain returns once it can account for every router: each has the version,
// or is named.
func awaitDrain(
	ctx context.Context, version uint64, wait func(context.Context, uint64) error, routers func() []feedserver.Follower,
) (client.Drained, error) {
	for {
		if err := wait(ctx, version); err != nil {
			return client.Drained{}, err
		}
		// The verdict comes from one reading alone. The wait only makes it likely to
		// be good, since a router that it passed over can have reconnected since.
		done, lagging := client.Drained{Version: version}, false
		for _, router := range routers() {
			switch {
			case router.Version >= version:
				done.Routers++
			case router.Connected && router.Ready:
				lagging = true
			default:
				// This includes one that is connected but has yet to catch up.
				done.Disconnected = append(done.Disconnected, router.Name)
			}
		}
		if !lagging {
			return done, nil
		}
		if !backoff.Sleep(ctx, 20*time.Millisecond) {
			return client.Drained{}, context.Cause(ctx)
		}
	}
}
