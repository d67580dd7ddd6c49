package router

import (
	"context"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/netx"
	"github.com/tidemark/tidemark/internal/protocol/datawire"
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
	if lack, found := j.scatter.Lacks(silent); found {
		w.router.lack.Store(new(lack))
	}
}

// checkServers tries the current replicas of segments that queries have lacked, here or at a neighbour.
// A router that is out gets no more queries, so it keeps to the segments that put it out.
func (r *Router) checkServers() (found readiness.Findings) {
	standing, snapshot := r.panel.Standing(time.Now()), r.feed.View().Snapshot
	if snapshot == nil {
		found.Unreached, found.Segments.Lacked = standing.Unreached, standing.Segments.Lacked
		return found
	}
	own := r.locate(snapshot, r.unreached...)
	if lack := r.lack.Swap(nil); lack != nil && !standing.Out {
		for _, latest := range r.locate(snapshot, segmentOf(lack)) {
			own = slices.DeleteFunc(own, func(known located) bool { return slices.Equal(known.replicas, latest.replicas) })
			own = append(own[max(0, len(own)+1-mostUnreached):], latest)
		}
	}
	others := r.locate(snapshot, standing.WantedSegments...)
	ids := standing.Wanted
	for _, s := range slices.Concat(own, others) {
		ids = append(ids, s.replicas...)
	}
	slices.Sort(ids)
	listed := func(id placement.ServerID) bool {
		server, ok := snapshot.Server(id)
		return ok && server.State() != placement.Down
	}
	r.checksServers.Store(len(ids) > 0)
	var reached readiness.Findings
	reached.Reached, found.Reached = r.reach.round(r.running, slices.Compact(ids), func(ctx context.Context, id placement.ServerID) bool {
		server, _ := snapshot.Server(id)
		return listed(id) && r.reaches(ctx, server)
	})

	r.unreached = nil
	for _, s := range own {
		if slices.ContainsFunc(s.replicas, listed) && !reached.Reaches(s.replicas) {
			r.unreached = append(r.unreached, s.Segment)
			found.Unreached = append(found.Unreached, s.replicas)
		}
	}
	if r.cutOff() { // Otherwise it is about to have the neighbours' version.
		found.Segments.Lacked = r.unreached
	}
	for _, s := range others {
		if s.gone || found.Reaches(s.replicas) {
			found.Segments.Served = append(found.Segments.Served, s.ID)
		}
	}
	slices.Sort(found.Segments.Served)
	return found
}

// reaches opens a new connection, as a query would.
func (r *Router) reaches(ctx context.Context, s placement.Server) bool {
	conn, err := r.network.Dial(ctx, netx.Servers, s.Address)
	if err != nil {
		return false
	}
	defer conn.Close()
	return datawire.Upgrade(ctx, conn, s.Name, r.cfg.Identity) == nil
}

func segmentOf(lack *scatter.Lack) readiness.Segment {
	found := readiness.Segment{ID: lack.Segment, Version: lack.Snapshot.Version(), Table: lack.Table.Name()}
	for s := range lack.Table.Select(placement.Filter{Start: lack.Start, End: lack.End, IDs: []placement.SegmentID{lack.Segment}}) {
		found.Partition, found.Start, found.End = s.Partition, s.Start, s.End
	}
	return found
}

// located is a segment with the servers that this router may now ask for it.
type located struct {
	readiness.Segment
	replicas readiness.Replicas
	gone     bool // it has been dropped or replaced
}

func (r *Router) locate(snapshot *placement.Snapshot, segments ...readiness.Segment) (all []located) {
	for _, s := range segments {
		table := snapshot.Table(s.Table)
		required := plan.RequirementOf(table.Settings())
		at := located{Segment: s, gone: snapshot.Version() > s.Version && snapshot.Follows(s.Table)}
		for listed := range table.Select(placement.Filter{Start: s.Start, End: s.End, Partitions: []int32{s.Partition}, IDs: []placement.SegmentID{s.ID}}) {
			at.gone = false
			for _, id := range listed.Online {
				if server, _ := snapshot.Server(id); required.Allows(server.Attrs, r.cfg.Scatter.Zone) {
					at.replicas = append(at.replicas, id)
				}
			}
		}
		all = append(all, at)
	}
	return all
}
