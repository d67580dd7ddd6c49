package scatter

import "time"

// Fail reports that a request will get no reply. Its server rests for every table, and
// other replicas are asked whatever the budget.
func (r *Run[R]) Fail(now time.Time, t Ticket) {
	if i, ok := r.awaited(t); ok {
		r.c.servers.Of(r.tree.calls[i].server).Failed(r.c.instant(now))
		r.fail(now, i, true)
	}
}

// Broke is Fail for a request on a connection that was open before it was sent. That says
// little of the server, whose host may have lost power and returned since. So it stays
// the last resort for these segments, once. Report a failed dial with Fail.
func (r *Run[R]) Broke(now time.Time, t Ticket) {
	i, ok := r.awaited(t)
	if !ok {
		return
	}
	c := &r.tree.calls[i]
	c.broke = !r.tree.hasAncestor(i, func(earlier *call[R]) bool { return earlier.broke && earlier.server == c.server })
	if c.broke {
		// Where its hedges have run out of replicas, the last resort is due. What they have brought stays.
		r.tree.reopen(i, c.server)
	}
	r.Fail(now, t)
}

// Stalled reports that a request's connection has long been silent, and that its server has taken a new one.
// The request is still awaited. Its server is asked again, once, for what no other replica is left for.
func (r *Run[R]) Stalled(now time.Time, t Ticket) {
	i, ok := r.awaited(t)
	if !ok {
		return
	}
	server := r.tree.calls[i].server
	if r.tree.hasAncestor(i, func(earlier *call[R]) bool { return earlier.state == sent && earlier.server == server }) {
		return
	}
	r.effort.AfterSilence += r.spread(now, i, Again, r.tree.calls[i].ids)
	r.tree.reopen(i, server)
}

// Erred reports that a server tried a request and failed. It may have done the work first, and
// other replicas may do the same. So they are asked unless this Flow's queries of this Kind
// have lately erred on those too. If one answers, the first rests for this table.
func (r *Run[R]) Erred(now time.Time, t Ticket) {
	i, ok := r.awaited(t)
	if !ok {
		return
	}
	c := &r.tree.calls[i]
	c.erred = true
	r.c.servers.Of(c.server).Replied()
	r.retries = r.table.Erred(r.c.instant(now), r.query.Kind*31+uint64(r.query.Flow))
	firstTry := r.tree.isFirstTry(i)
	if firstTry {
		r.retries.Earn(1, r.c.hedgeShare)
	}
	// The request that tries a server after its rest must never cost a query its answer.
	r.fail(now, i, r.retries.Left() > 0 || c.trial && firstTry)
}

func (r *Run[R]) fail(now time.Time, i int, retry bool) {
	if r.endsProbe(i) {
		return
	}
	c := &r.tree.calls[i]
	c.state = failed
	if !retry && !c.spread {
		c.spread, c.stranded = true, c.ids
		if raced, kind := r.tree.raced(i); kind == Hedge {
			// Other replicas are left, in case the request that it raced needs them.
			r.callOff(now, raced)
			i = raced
		}
		r.settle(now, i)
		return
	}
	retries := r.spread(now, i, Again, c.ids)

	// The connection may have been at fault and not the server, so an only
	// replica gets a second try.
	c = &r.tree.calls[i]
	if ids := c.stranded; len(ids) > 0 && r.tree.isFirstTry(i) {
		c.stranded = nil
		r.tree.add(i, Again, c.server, ids)
		retries++
	}
	if c.erred {
		r.retries.Spend(retries)
	}
	r.settle(now, i)
}

// blameAncestors follows a whole reply to call i. The servers that erred on the same segments,
// or lacked all that they were asked, were then at fault, and the query was not.
func (r *Run[R]) blameAncestors(now time.Time, i int) {
	answering := r.tree.calls[i].server
	for i = r.tree.calls[i].parent; i != none; i = r.tree.calls[i].parent {
		c := &r.tree.calls[i]
		if c.erred || c.state == lacking {
			r.table.Blame(r.c.instant(now), c.server)
		}
		if c.erred {
			r.retries.Earn(1, 1)
		}
	}
	r.table.Forgive(answering)
}

// Refuse ends the query, under way or Done, for a reason of the caller's own or as Rejected
// by a server. The Outcome names its version, and no segment as missing.
func (r *Run[R]) Refuse(reason Reason, message string) {
	r.phase, r.refusal, r.message = done, reason, message
}
