package api

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/internal/store/feedserver"
	"github.com/tidemark/tidemark/internal/store/refusal"
	"github.com/tidemark/tidemark/internal/store/write/baseless"
)

const (
	drainTimeout = 30 * time.Second
	neverReached = 1<<53 - 1 // The highest version that a change can name.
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
	return a.writeDrain(c, client.Change{
		ID: cmp.Or(request.ID, baseless.DrainID(c.from.RequestID)), Base: request.Base,
		Ops: []client.Op{{Op: client.OpDrain, Server: request.Server}}, Force: request.Force,
	})
}

// writeDrain commits a change whose one op is a drain, unless what its server holds forbids that.
func (a *API) writeDrain(c call, change client.Change) (uint64, error) {
	objection := a.checkUnlisted(c.Context(), client.Drain{Server: change.Ops[0].Server, Force: change.Force})
	if objection != nil && !refusal.Is(objection, refusal.NeedsForce) {
		return 0, objection
	}
	if objection != nil {
		// Only the sequencer can know a repeat or leave a fence, so it is given a condition that cannot hold.
		change.IfVersion = new(uint64(neverReached))
	}
	body, err := json.Marshal(change)
	if err != nil {
		return 0, err
	}
	version, err := a.write(c, body)
	if objection != nil && refusal.Is(err, refusal.Changed) {
		no := refusal.From(objection, refusal.NeedsForce)
		no.Base = refusal.From(err, refusal.Changed).Base
		return 0, no
	}
	return version, err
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
