package scatter

import (
	"errors"
	"time"

	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

const (
	// mostRestarts bounds how often a query begins again on a newer version.
	mostRestarts = 2
	// hungAfter is how long a server must be silent before a restart gives up its work.
	hungAfter = time.Second
)

// restart begins the query again, if a newer version places more of what is missing. That gives up every
// reply so far. So it takes a third of the timeout, to get past a silent server, and at least the time needed.
func (r *Run[R]) restart(now time.Time, needed time.Duration) {
	bound := r.query.Retry != nil || r.named != 0 || r.stream.began // to its version
	if bound || r.effort.Restarts >= mostRestarts || r.deadline.Sub(now) <= max(r.deadline.Sub(r.began)/3, needed) {
		return
	}
	newer := r.c.source.Current().Snapshot()
	if newer != nil && newer.Version() > r.snapshot.Version() && r.mayHelp(newer) {
		r.effort.Restarts++
		r.again(now)
	}
}

// restartIfShort is for a query that has nothing left to try. Only one that allows a partial answer has anything to lose.
func (r *Run[R]) restartIfShort(now time.Time) {
	switch {
	case r.tree.short == 0:
	case r.query.AllowPartial:
		r.restart(now, withSlack(r.gathered))
	default:
		r.restart(now, 0)
	}
}

// restartIfHung is for a query that waits for none but silent servers.
func (r *Run[R]) restartIfHung(now time.Time) {
	needed, due := r.gathered, r.lookedAt.Add(hungAfter)
	for i := range r.tree.calls {
		c := &r.tree.calls[i]
		if !c.state.pending() || c.probe {
			continue
		}
		// Without beats, nothing tells a hung server from a slow query.
		if !c.spread || r.LastHeard == nil && !r.c.servers.Of(c.server).Reports() {
			return
		}
		heard := now.Add(-min(now.Sub(c.sentAt), r.quiet(now, c.server)))
		needed = max(needed, heard.Sub(c.sentAt))
		if hung := heard.Add(hungAfter); hung.After(due) {
			due = hung
		}
	}
	if now.Before(due) {
		r.wakeBy(due)
		return
	}
	r.lookedAt = now
	r.wakeBy(now.Add(hungAfter))
	if r.query.Retry != nil {
		r.restAwaited(now)
	}
	r.restart(now, withSlack(needed))
}

// restAwaited is for a hung query that is bound to its version. Only its caller can send it again, and learns from
// [Coordinator.RestedSince] which servers to leave out. One whose request was hedged has had no rest for its silence.
func (r *Run[R]) restAwaited(now time.Time) {
	for i := range r.tree.calls {
		if c := &r.tree.calls[i]; c.state == sent && !c.probe {
			r.c.servers.Of(c.server).Failed(r.c.instant(now))
		}
	}
}

// mayHelp reports whether a newer version has a replica to try for more of the missing segments than the
// query's own has. A server that failed and is listed at the same address would fail again. One that
// lacked a segment may have it by now, since replicas unload some time after they move, and may move back.
func (r *Run[R]) mayHelp(newer *placement.Snapshot) bool {
	var missing []placement.SegmentID
	var tried, unsound []placement.ServerID
	for i := range r.tree.calls {
		ids, _ := r.tree.calls[i].uncovered()
		missing = append(missing, r.kept.Unpack(ids)...)
		for j := i; len(ids) > 0 && j != none; j = r.tree.calls[j].parent {
			c := &r.tree.calls[j]
			if c.state == moved {
				continue
			}
			tried = append(tried, c.server)
			was, _ := r.snapshot.Server(c.server)
			is, _ := newer.Server(c.server)
			if _, why := c.uncovered(); why != NotHeld && is.Address == was.Address {
				unsound = append(unsound, c.server)
			}
		}
	}
	if len(missing) == 0 {
		return false
	}
	planner := plan.Planner{Zone: r.c.cfg.Zone, Yield: r.Yield}
	if err := planner.Replan(newer, r.query.Query, missing, unsound, r.Scratch); err != nil {
		// A segment that is no longer listed has been dropped or replaced.
		return errors.Is(err, plan.ErrUnknownSegment) || errors.Is(err, plan.ErrUnknownTable)
	}
	left := len(r.Scratch.Missing)
	return left < len(missing) && planner.Replan(r.snapshot, r.query.Query, missing, tried, r.Scratch) == nil && left < len(r.Scratch.Missing)
}
