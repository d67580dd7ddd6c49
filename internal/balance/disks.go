package balance

// This file learns which servers are low on disk. They get a replica only if no other server can take it.

import (
	"context"
	"maps"
	"time"

	"github.com/tidemark/tidemark/client"
)

const (
	// disksEvery also bounds how often a server at its limit can make the planner look at everything again.
	disksEvery    = 10 * time.Second
	disksPatience = 2 * time.Second
)

func (s standing) lastResort() bool { return s.suspect || s.lowDisk }

// diskListener is a run's state for that.
type diskListener struct {
	disksAsked time.Time
	disks      chan []client.ClusterServer // nil unless a reply is awaited
}

// hearDisks never waits. The store is slow to reply while a member is down, which must not hold up a round.
func (r *runner) hearDisks(ctx context.Context) {
	if r.disks == nil && time.Since(r.disksAsked) >= disksEvery {
		reply := make(chan []client.ClusterServer, 1)
		r.disks, r.disksAsked = reply, time.Now()
		go func() {
			ctx, cancel := context.WithTimeout(ctx, disksPatience)
			defer cancel()
			cluster, _ := r.Store.Cluster(ctx) // With no word, each server stays as it was.
			reply <- cluster.Servers
		}()
	}
	if len(r.disks) > 0 {
		r.planner.Disks(<-r.disks)
		r.disks = nil
	}
}

// Disks tells the planner what servers say of their disks, for its next [Planner.Observe].
// One that is not connected to the store has said nothing new.
func (p *Planner) Disks(servers []client.ClusterServer) {
	if p.fleet.lowDisks == nil {
		p.fleet.lowDisks = map[string]bool{}
	}
	for _, s := range servers {
		if s.Connected {
			p.fleet.lowDisks[s.Name] = s.Disk.Low()
		}
	}
	maps.DeleteFunc(p.fleet.lowDisks, func(_ string, low bool) bool { return !low })
}
