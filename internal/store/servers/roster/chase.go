package roster

import (
	"fmt"
	"time"

	"github.com/tidemark/tidemark/placement"
)

// chase is what a growing replica must do, beyond confirming its load, to count for a change.
type chase struct {
	maxLag      int64
	rivals      []growingReplica // Those that the change wants online.
	goal        *goal            // The latest that any ticket set, to tell writers why it is late.
	confirmedAt time.Time
}

// goal is how far along the replicas of some segments were when a change set out to give one up.
// It stays fixed. Servers report at different moments, so one that keeps pace might never be seen level.
type goal struct {
	segments []placement.SegmentID
	progress int64
	known    bool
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
				t.goals[key] = &goal{segments: l.StandsFor}
				r.fix(t.goals[key])
			}
			t.goalOf[p], p.chase.goal = t.goals[key], t.goals[key]
		}
	}
}

// fix sets a goal as soon as its replicas have been heard, and reports whether it is set.
// An online replica on a server that has died counts with the last progress that it gave.
func (r *Roster) fix(g *goal) bool {
	if g.known {
		return true
	}
	g.progress = 0
	for _, id := range g.segments {
		listed := r.growing[id]
		if listed == nil {
			continue
		}
		if _, known := r.front(id, listed.replicas); !known {
			return false
		}
		for _, replica := range listed.replicas {
			if s := r.numbered(replica.server); s != nil && replica.standing == online {
				g.progress = max(g.progress, s.progress[id])
			}
		}
	}
	g.known = true
	return true
}

// counts reports whether a pinned replica is confirmed and, if it is growing, has caught up.
func (t *Ticket) counts(s *server, p *pin) bool {
	return p.confirmed && (p.chase == nil || t.roster.shortfall(s, p, t.goalOf[p]) == "")
}

// shortfall says why a growing replica that is confirmed does not count yet, or returns "".
// The goal is nil if it stands in for none.
func (r *Roster) shortfall(s *server, p *pin, g *goal) string {
	const unheard = "not every replica has reported its progress yet"
	c := p.chase
	progress, reported := s.progress[p.id]
	if !s.heard() || !reported && time.Since(c.confirmedAt) < progressWait {
		return noProgress
	}
	furthest, _ := r.front(p.id, c.rivals)
	if listed := r.growing[p.id]; listed != nil {
		others, known := r.front(p.id, listed.replicas)
		if !known {
			return unheard
		}
		furthest = max(furthest, others)
	}
	switch why := lagOf(progress, furthest, c.maxLag); {
	case why != "" || g == nil:
		return why
	case !r.fix(g):
		return unheard
	case progress >= g.progress:
		return ""
	case progress == 0:
		return noProgress
	}
	return fmt.Sprintf("it is %v behind the replica that it would stand in for", millis(g.progress-progress))
}
