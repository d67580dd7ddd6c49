package router

import (
	"context"
	"net/http"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/netx"
	"github.com/tidemark/tidemark/internal/protocol/witness"
	"github.com/tidemark/tidemark/placement"
)

// witnessHandler tells the store which of the servers that it has lost this router still reaches.
// It asks each, since the queries of the moment may need none of them.
func (r *Router) witnessHandler() http.Handler {
	toServers := r.network.HTTPClient(netx.Servers)
	context.AfterFunc(r.running, toServers.CloseIdleConnections)
	return witness.ForStore(r.cfg.Identity, witness.Handler(func(ctx context.Context, ids []placement.ServerID) []placement.ServerID {
		ctx, cancel := context.WithTimeout(ctx, witness.ProbeTimeout)
		defer cancel()
		return witness.Gather(r.liveServers(ids), func(s placement.Server) []placement.ServerID {
			// One that is not ready has lost its engine, or has restarted and may have any disk.
			status, err := client.NodeStatus(ctx, toServers, r.network.URL(s.Address))
			if err != nil || !status.Ready || status.Name != s.Name || status.Identity != r.cfg.Identity {
				return nil
			}
			return []placement.ServerID{s.ID}
		})
	}))
}

// liveServers takes the addresses from the placement, so that no caller can have the router dial another.
func (r *Router) liveServers(ids []placement.ServerID) (live []placement.Server) {
	snapshot := r.feed.View().Snapshot
	if snapshot == nil {
		return nil
	}
	for _, id := range ids {
		if s, _ := snapshot.Server(id); s.Alive {
			live = append(live, s)
		}
	}
	return live
}
