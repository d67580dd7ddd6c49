package scatter

import (
	"slices"
	"time"
)

// To refuse a query for a full server sheds load. But to break off a stream wastes all that it has sent, and a
// few streams are enough to fill a server. So one that has begun waits for room, within its piece's timeout.

// A request waits for leastPause, or for 1/pauseShare of its piece's age if that is longer.
const leastPause, pauseShare = 100 * time.Millisecond, 4

// paused is a call that is held until a time.
type paused struct {
	call  int
	until time.Time
}

// pause has a full server asked again later for the ids that call i left stranded. It reports whether there is time for that.
func (r *Run[R]) pause(now time.Time, i int) bool {
	s, root := &r.stream, i
	for r.tree.calls[root].parent != none {
		root = r.tree.calls[root].parent
	}
	due := s.pieces[slices.IndexFunc(s.pieces, func(p piece) bool { return p.root == root })].due
	until := now.Add(max(leastPause, (r.timeout()-due.Sub(now))/pauseShare))
	if !until.Before(due) {
		return false
	}
	// Any replica that was full may have room by then, so none counts as tried.
	for at := i; at != none; at = r.tree.calls[at].parent {
		if c := &r.tree.calls[at]; c.full {
			c.state = moved
		}
	}
	again := r.tree.add(i, Again, r.tree.calls[i].server, r.tree.calls[i].stranded)
	r.tree.calls[i].stranded = nil
	r.tree.calls[again].state = held
	s.paused = append(s.paused, paused{again, until})
	r.wakeBy(until)
	return true
}

// endPauses queues the calls whose time has come.
func (r *Run[R]) endPauses(now time.Time) {
	r.stream.paused = slices.DeleteFunc(r.stream.paused, func(p paused) bool {
		if now.Before(p.until) {
			r.wakeBy(p.until)
			return false
		}
		if c := &r.tree.calls[p.call]; c.state == held { // Its piece may have been put back.
			c.state, r.unsent = queued, min(r.unsent, p.call)
		}
		return true
	})
}
