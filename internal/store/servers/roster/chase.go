package roster

import (
	"fmt"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/store/servers/ledger"
	"github.com/tidemark/tidemark/placement"
)

// chase is what a growing replica must do, beyond confirming its load, to count for a change.
type chase struct {
	maxLag int64
	rivals []growingReplica // Those that the change wants online.
	goal   *goal            // The latest that any ticket set, to tell writers why it is late.
}

// goal is how far along the replicas of some segments were when a change set out to give one up.
// It never rises. Servers report at different moments, so one that keeps pace might never be seen level.
type goal struct {
	progress int64
	of       []placement.SegmentID
	began    time.Time
	// awaited has the servers whose reports were too old. They count as up to date until a newer one comes.
	awaited []*server
}

func (r *Roster) newGoal(of []placement.SegmentID) *goal {
	g := &goal{of: of, began: time.Now()}
	g.progress = r.furthestCopy(g)
	return g
}

// reportLife is the age up to which a report shows where a copy was when the change began.
func (g *goal) reportLife() time.Duration { return time.Since(g.began) + progressLife }

// review lowers a goal if a report that it awaited has come.
func (r *Roster) review(g *goal) {
	if slices.ContainsFunc(g.awaited, func(s *server) bool { return s.heardWithin(g.reportLife()) }) {
		g.awaited = nil
		g.progress = min(g.progress, r.furthestCopy(g))
	}
}

// beginChases gives a chase to each of a waiter's growing loads.
func (r *Roster) beginChases(w *waiter) {
	t := w.ticket
	for i, l := range w.loads {
		if !l.Segment.Growing {
			continue
		}
		if !t.growing {
			t.growing = true
			t.goals, t.goalOf = map[*placement.SegmentID]*goal{}, map[*pin]*goal{}
		}
		p := w.pins[i]
		if p.chase == nil {
			p.chase = new(chase)
		}
		p.chase.maxLag = lagRulesOf(l.Settings).maxLag
		p.chase.rivals = nil
		for _, id := range l.Segment.Online {
			p.chase.rivals = append(p.chase.rivals, growingReplica{server: id})
		}
		if len(l.StandsFor) > 0 {
			key := &l.StandsFor[0]
			if t.goals[key] == nil {
				t.goals[key] = r.newGoal(l.StandsFor)
			}
			t.goalOf[p], p.chase.goal = t.goals[key], t.goals[key]
		}
	}
}

// furthestCopy returns how far along any copy of a goal's segments may be: online, offline or no
// longer listed. One whose progress is not known may have read on, so it counts as up to date.
func (r *Roster) furthestCopy(aim *goal) (furthest int64) {
	now := r.dateOf(aim.began)
	count := func(server placement.ServerID, id placement.SegmentID, mayBeAhead bool) {
		switch s := r.numbered(server); {
		case s == nil || s.record.External:
		case s.knowsProgress(id, aim.reportLife()):
			furthest = max(furthest, s.progress[id])
		case mayBeAhead:
			furthest = max(furthest, now)
			if !s.heardWithin(aim.reportLife()) && !slices.Contains(aim.awaited, s) {
				aim.awaited = append(aim.awaited, s)
			}
		}
	}
	unaccounted := slices.DeleteFunc(slices.Clone(r.byID), func(s *server) bool { return s == nil || ledger.Accounted(r.snapshot, s.record.ID) })
	for _, id := range aim.of {
		g := r.growing[id]
		if g == nil { // The change was worked out on another version, and a revert may bring the segment back.
			furthest = max(furthest, now)
			continue
		}
		for _, replica := range g.replicas {
			count(replica.server, id, true)
			// The copy that its server reports may be a second one.
			furthest = max(furthest, ledger.Mislaid(r.snapshot, replica.server, ledger.Ref{Table: g.table, ID: id}))
		}
		for e := range ledger.Named(r.snapshot, g.table, g.name) {
			for _, server := range e.Servers {
				if e.Growing && !r.hasFreed(&e, server) {
					// The replicas that passed a silent copy may since have lost what they read.
					furthest = max(furthest, e.ReadTo, ledger.Mislaid(r.snapshot, server, e.Ref))
					count(server, e.ID, e.MayBeAhead(server) || e.ReadTo == 0)
				}
			}
		}
		for _, s := range unaccounted {
			_, keeps := s.progress[id]
			count(s.record.ID, id, keeps || !s.reported())
		}
	}
	return furthest
}

// knowsProgress reports whether the server's last report shows how far along its copy is. An engine that has
// just started gives none, and a server that is loading the replica again may have another copy beside it.
func (s *server) knowsProgress(id placement.SegmentID, within time.Duration) bool {
	if !s.running() || !s.heardWithin(within) || s.progress[id] == 0 {
		return false
	}
	rep := s.session.repairs[id]
	return rep == nil || !rep.lacking || rep.confirmed
}

// counts reports whether a pinned replica is confirmed and, if it is growing, has caught up.
func (t *Ticket) counts(s *server, p *pin) bool {
	return p.confirmed && (p.chase == nil || t.roster.shortfall(s, p, t.goalOf[p]) == "")
}

// shortfall says why a growing replica that is confirmed does not count yet, or returns "".
// The goal is nil if it stands in for none.
func (r *Roster) shortfall(s *server, p *pin, g *goal) string {
	progress := s.progress[p.id]
	if !s.heard() || progress == 0 {
		return noProgress
	}
	if g != nil {
		r.review(g)
	}
	if why := r.tooFarBehind(s, p); why != "" || g == nil || progress >= g.progress {
		return why
	}
	return fmt.Sprintf("it is %v behind the replica that it would stand in for", millis(g.progress-progress))
}

// tooFarBehind says why lag keeps a pinned replica from going online, or returns "".
func (r *Roster) tooFarBehind(s *server, p *pin) string {
	furthest, _ := r.front(p.id, p.chase.rivals)
	if listed := r.growing[p.id]; listed != nil {
		others, known := r.front(p.id, listed.replicas)
		if !known {
			return "not every replica has reported its progress yet"
		}
		furthest = max(furthest, others)
		// One that is online already has all of max_lag.
		if furthest-s.progress[p.id] <= p.chase.maxLag && slices.Contains(listed.replicas, growingReplica{s.record.ID, online}) {
			return ""
		}
	}
	return lagOf(s.progress[p.id], furthest, p.chase.maxLag)
}
