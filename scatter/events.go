package scatter

import (
	"slices"
	"time"

	"github.com/tidemark/tidemark/placement"
)

// mostRestarts bounds how often a query begins again on a newer version.
const mostRestarts = 2

// Reply reports a server's result for a request, over every segment asked
// except those that it lacks. The Run does not keep lacks.
func (r *Run[R]) Reply(now time.Time, t Ticket, result R, lacks []placement.SegmentID) {
	i, ok := r.awaited(t)
	if !ok {
		return
	}
	c := &r.tree.calls[i]
	if len(lacks) > 0 {
		if lacks, ok = subset(c.ids, lacks); !ok {
			r.Fail(now, t)
			return
		}
	}
	r.c.health.replied(c.server)
	r.c.hedger.observe(now.Sub(c.sentAt) - time.Duration(len(c.ids))*perSegment)

	if len(lacks) > 0 && (r.strict || len(lacks) == len(c.ids)) {
		c.state = lacking
		r.spread(i, Again, c.ids)
	} else {
		c.state, c.result = replied, result
		r.tree.dropChildren(i)
		if len(lacks) > 0 {
			r.spread(i, Again, lacks)
		}
	}
	r.settle(now, i)
}

// Fail reports that a request will get no reply.
func (r *Run[R]) Fail(now time.Time, t Ticket) {
	i, ok := r.awaited(t)
	if !ok {
		return
	}
	c := &r.tree.calls[i]
	c.state = failed
	r.c.health.failed(now, c.server)
	r.spread(i, Again, c.ids)

	// The connection may have been at fault and not the server, so an only
	// replica gets a second try.
	c = &r.tree.calls[i]
	if ids := c.stranded; len(ids) > 0 && c.parent == none {
		c.stranded = nil
		r.tree.add(i, Again, c.server, ids)
	}
	r.settle(now, i)
}

// Tick reports the passing of time. Deliver the replies that have arrived
// first, or a delay in this process will be taken for a slow server.
func (r *Run[R]) Tick(now time.Time) {
	switch {
	case r.phase == done || now.Before(r.wake):
	case r.phase == waiting:
		r.again(now)
	case !now.Before(r.deadline):
		r.phase = done
	default:
		r.wake = r.deadline
		for i := range r.unsent {
			if c := &r.tree.calls[i]; c.state == sent && !c.spread {
				r.hedge(now, i)
			}
		}
	}
}

// hedge races other replicas against call i if it is late and the budget allows.
func (r *Run[R]) hedge(now time.Time, i int) {
	c, h := &r.tree.calls[i], &r.c.hedger
	delay := h.delay(len(c.ids))
	// Past this the budget no longer matters: a silent server must fail no query.
	overdue := c.sentAt.Add(min(r.patience(), 40*delay))
	switch {
	case !now.Before(overdue):
		r.spread(i, Again, c.ids)
	case now.Before(c.lateAt):
		r.wakeBy(c.lateAt)
	case h.earn > 0 && (h.affordable() || r.c.health.doubted(c.server)):
		h.spend(r.spread(i, Hedge, c.ids))
	default:
		r.wakeBy(now.Add(delay))
		r.wakeBy(overdue)
	}
}

// spread plans ids, which call i was asked for, on the replicas not yet tried
// for them. Hedges already under way serve as the retry. It counts the requests.
func (r *Run[R]) spread(i int, kind Kind, ids []placement.SegmentID) int {
	c := &r.tree.calls[i]
	if c.spread {
		return 0
	}
	c.spread = true
	r.lineage = r.tree.lineage(append(r.lineage[:0], r.excluded...), i)
	p := r.scratch()
	if err := r.planner().Replan(r.snapshot, r.query.Query, ids, r.lineage, p); err != nil {
		c.stranded = ids
		return 0
	}
	for _, m := range p.Missing {
		c.stranded = append(c.stranded, m.ID)
	}
	return r.assign(i, kind, p)
}

// settle follows an event on call i, and ends the query if nothing is left open.
func (r *Run[R]) settle(now time.Time, i int) {
	r.tree.settle(i, func(outrun *call[R]) { r.c.health.failed(now, outrun.server) })
	if r.tree.open > 0 {
		return
	}
	r.phase = done
	if r.tree.short > 0 && r.query.Retry == nil && r.effort.Restarts < mostRestarts && r.roomToRestart(now) {
		if newer := r.c.source.Current().Snapshot(); newer != nil && newer.Version() > r.snapshot.Version() && r.mayHelp(newer) {
			r.effort.Restarts++
			r.again(now)
		}
	}
}

// roomToRestart reports whether a third of the timeout is left. A restart gives up
// every reply so far, so it must have time to get them again past a silent server.
func (r *Run[R]) roomToRestart(now time.Time) bool {
	return r.deadline.Sub(now) > r.deadline.Sub(r.began)/3
}

// mayHelp reports whether a newer version could place what is missing. Replicas
// unload some time after they move, so a query that was held up can find them
// all gone. But a server that failed and is listed just as before would fail again.
func (r *Run[R]) mayHelp(newer *placement.Snapshot) bool {
	for i := range r.tree.calls {
		c := &r.tree.calls[i]
		if ids, why := c.uncovered(); len(ids) > 0 {
			was, _ := r.snapshot.Server(c.server)
			is, _ := newer.Server(c.server)
			if why == NotHeld || is.State() != was.State() || is.Address != was.Address {
				return true
			}
		}
	}
	return false
}

// again starts over on the current view, with nothing kept from the last one.
func (r *Run[R]) again(now time.Time) {
	r.forget()
	if err := r.begin(now); err != nil {
		r.refusal = Invalid
	}
}

// subset returns a copy of part if it is distinct members of all.
func subset(all, part []placement.SegmentID) ([]placement.SegmentID, bool) {
	sorted := slices.Clone(part)
	slices.Sort(sorted)
	members := sorted[:0:0]
	for _, id := range all {
		if _, found := slices.BinarySearch(sorted, id); found {
			members = append(members, id)
		}
	}
	return members, len(members) == len(part)
}
