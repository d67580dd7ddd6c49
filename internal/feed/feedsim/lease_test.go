package feedsim

import "testing"

// leaseFaults are those in which a follower seems, to itself, to be in good contact.
func (w *world) leaseFaults(n *node, m *member) []fault {
	path, link := &n.paths[m.index], n.name+" to "+m.name
	reset := func(p *conn) {
		if p != nil && p.member.alive {
			p.member.do(p.up.life, func() { p.member.hub.Leave(p.session) })
		}
	}
	return []fault{
		{"reset", link, func() func() { reset(path.conn); return func() {} }},
		{"one-sided reset", link, func() func() { heal := path.cutBy(&path.downCuts); reset(path.conn); return heal }},
		{"one-way cut", n, func() func() {
			var heals []func()
			for i := range n.paths {
				heals = append(heals, n.paths[i].cutBy(&n.paths[i].upCuts))
			}
			return func() {
				for _, heal := range heals {
					heal()
				}
			}
		}},
		// As by a blocked log, or a very long delta. Queries go on.
		{"block feed", n, func() func() {
			n.paused, n.blocked, n.blockedInContact = true, true, n.wasConnected
			return func() { n.blocked, n.blockedInContact = false, false; n.resume() }
		}},
	}
}

// checkLease holds a follower that has been connected, and answers, to all that is due.
func (w *world) checkLease(n *node) {
	v := &n.view
	if v.Refusal != nil || v.HoldFrom != 0 && n.clock() >= v.HoldFrom {
		w.seen["hold"]++
	} else if want := w.ackedBefore(w.now.Add(-2 * second)); v.Position.Version < want {
		w.fail("lease: %v is connected and answers on version %d, and version %d is due", n, v.Position.Version, want)
	}
}

func TestNoConnectedFollowerAnswersWithoutADueChangeThroughResetsOneWayCutsAndABlockedFeed(t *testing.T) {
	seen := tally{}
	for seed := range uint64(*schedules / 5) {
		w := simulate(seed, noBug, nil, func(w *world) { w.subtle = true })
		if w.violation != nil {
			t.Errorf("seed %d: %v", seed, w.violation)
		}
		for what, n := range w.seen {
			seen[what] += n
		}
	}
	for _, what := range []string{"reset", "one-sided reset", "one-way cut", "block feed", "hold"} {
		if seen[what] < *schedules/50 {
			t.Errorf("only %d cases of %q", seen[what], what)
		}
	}
}
