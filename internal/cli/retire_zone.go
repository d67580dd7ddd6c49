package cli

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/tidemark/tidemark/client"
)

// RetireZone declares every server of a zone down, which tells the store that the zone's routers need
// no replica, and retires each, after the zone's disconnected routers.
// It never forces: one that may have a last copy stays, and the others go.
func RetireZone(ctx context.Context, store *client.Store, zone string) (Retired, error) {
	view, err := store.Cluster(ctx)
	if err != nil {
		return Retired{}, err
	}
	done := Retired{Zone: zone}
	var declare client.Change
	for _, s := range view.Servers {
		if zone == "" || s.Zone != zone {
			continue
		}
		// Nothing says whether an external server runs, so the operator must have.
		if s.External && s.State != client.Down {
			return Retired{}, fmt.Errorf("server %s of zone %s is external, and the store cannot tell that it has gone; declare it down first", Name(s.Name), Name(zone))
		}
		if !s.External && (s.State != client.Down || s.Connected) {
			return Retired{}, fmt.Errorf("server %s of zone %s is running, so nothing was changed; drain and stop it first", Name(s.Name), Name(zone))
		}
		done.Servers = append(done.Servers, s.Name)
		declare.Ops = append(declare.Ops, client.Op{Op: client.OpServer, Server: s.Name, State: client.Down})
	}
	if len(done.Servers) == 0 {
		return Retired{}, fmt.Errorf("the store lists no server in zone %s", Name(zone))
	}
	if _, err := store.Apply(ctx, declare); err != nil {
		return Retired{}, err
	}
	// While a router is listed, its zone lacks every segment that requires the local one.
	for _, router := range view.Routers {
		if router.Zone != zone || router.Connected {
			continue
		}
		if err := store.RetireRouter(ctx, router.Name); err != nil {
			return Retired{}, fmt.Errorf("stopped at router %s; run this again to go on: %w", Name(router.Name), err)
		}
	}

	var refusals []error
	for i, name := range done.Servers {
		done.Version, err = retire(ctx, store, name, false)
		if no, refused := errors.AsType[*client.Error](err); refused && (no.StatusCode == http.StatusConflict || no.StatusCode == http.StatusBadRequest) {
			refusals = append(refusals, fmt.Errorf("%s: %w", Name(name), err))
		} else if err != nil {
			return Retired{}, fmt.Errorf("stopped at %s, with %d of the zone's %d servers retired; run this again to go on: %w", Name(name), i-len(refusals), len(done.Servers), err)
		}
	}
	if len(refusals) > 0 {
		return Retired{}, fmt.Errorf("retired %d of the zone's %d servers. These stay, declared down; if one returns, run `tidemark drain --undo` on it:\n%w",
			len(done.Servers)-len(refusals), len(done.Servers), errors.Join(refusals...))
	}
	return done.counted(ctx, store)
}
