package router

import (
	"context"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/netx"
	"github.com/tidemark/tidemark/internal/protocol/datawire"
	"github.com/tidemark/tidemark/internal/protocol/witness"
	"github.com/tidemark/tidemark/internal/readiness"
	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
	"github.com/tidemark/tidemark/scatter"
)

const (
	// heldAfter is how long a query waits for a silent server before its segment is checked.
	heldAfter = 250 * time.Millisecond
	// mostUnreached bounds the segments that are checked in a round.
	mostUnreached = 4
)

// lookForHeld notes what some query that has waited long lacks.
func (w *worker) lookForHeld() {
	for _, j := range w.timers {
		if w.Loop.Now().Sub(j.began) >= heldAfter && j.running() {
			w.noteLack(j)
		}
	}
}

// noteLack gives the next round of checks a segment for which a job has heard from no server, unless it has one.
func (w *worker) noteLack(j *job) {
	if w.router.lack.Load() != nil {
		return
	}
	silent := func(id placement.ServerID) bool {
		return int(id) >= len(w.heardAt) || w.Loop.Now().Sub(w.heardAt[id]) >= heldAfter
	}
	if lack, found := j.run.Lacks(silent); found {
		w.router.lack.Store(new(lack))
	}
}

// checkServers tries the replicas of segments that queries have lacked, here or at a neighbour.
// A router that is out gets no more queries, so it keeps to the segments that put it out.
func (r *Router) checkServers() (found readiness.Findings) {
	standing, snapshot := r.panel.Standing(time.Now()), r.feed.View().Snapshot
	if snapshot == nil {
		return found
	}
	segments := slices.Clone(standing.Unreached)
	if lack := r.lack.Swap(nil); lack != nil && !standing.Out {
		replicas := replicasOf(lack, r.cfg.Scatter.Zone)
		segments = slices.DeleteFunc(segments, func(known readiness.Replicas) bool { return slices.Equal(known, replicas) })
		segments = append(segments[max(0, len(segments)+1-mostUnreached):], replicas)
	}
	listed := func(id placement.ServerID) bool {
		server, ok := snapshot.Server(id)
		return ok && server.State() != placement.Down
	}
	ids := append(standing.Wanted, slices.Concat(segments...)...)
	slices.Sort(ids)
	found.Reached = witness.Gather(slices.Compact(ids), func(id placement.ServerID) []placement.ServerID {
		if server, _ := snapshot.Server(id); listed(id) && r.reaches(server) {
			return []placement.ServerID{id}
		}
		return nil
	})
	for _, replicas := range segments {
		if slices.ContainsFunc(replicas, listed) && !found.Reaches(replicas) {
			found.Unreached = append(found.Unreached, replicas)
		}
	}
	return found
}

// reaches opens a new connection, as a query would.
func (r *Router) reaches(s placement.Server) bool {
	ctx, cancel := context.WithTimeout(r.running, checkTimeout)
	defer cancel()
	conn, err := r.network.Dial(ctx, netx.Servers, s.Address)
	if err != nil {
		return false
	}
	defer conn.Close()
	return datawire.Upgrade(ctx, conn, s.Name, r.cfg.Identity) == nil
}

// replicasOf returns the servers that a router in this zone may ask for a segment.
func replicasOf(lack *scatter.Lack, zone string) (replicas readiness.Replicas) {
	required := plan.RequirementOf(lack.Table.Settings())
	for segment := range lack.Table.Select(placement.Filter{Start: lack.Start, End: lack.End, IDs: []placement.SegmentID{lack.Segment}}) {
		for _, id := range segment.Online {
			if server, _ := lack.Snapshot.Server(id); required.Allows(server.Attrs, zone) {
				replicas = append(replicas, id)
			}
		}
	}
	return replicas
}
