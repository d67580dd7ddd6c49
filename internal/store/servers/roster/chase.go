package roster

import (
	"fmt"
	"slices"
	"time"

	"github.com/tidemark/tidemark/placement"
)

// chase is what a growing replica must do, beyond confirming its load, to count for a change.
type chase struct {
	maxLag int64
	rivals []growingReplica // Those that the change wants online.
	goal   *goal            // The latest that any ticket set, to tell writers why it is late.
}

// goal is how far along the replicas of some segments were when a change set out to give one up.
// It stays fixed. Servers report at different moments, so one that keeps pace might never be seen level.
type goal struct {
	progress int64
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
				t.goals[key] = &goal{r.furthestCopy(r.copiesToMatch(l))}
			}
			t.goalOf[p], p.chase.goal = t.goals[key], t.goals[key]
		}
	}
}

// furthestCopy returns how far along any copy of these segments may be: online, offline or no
// longer listed. One whose progress is not known may have read on, so it counts as up to date.
func (r *Roster) furthestCopy(ids []placement.SegmentID) (furthest int64) {
	now := time.Now().UnixMilli()
	for _, id := range ids {
		unknown := func(replica growingReplica) bool {
			s := r.numbered(replica.server)
			return s != nil && !s.record.External && !s.knowsProgress(id)
		}
		if g := r.growing[id]; g != nil && slices.ContainsFunc(g.replicas, unknown) {
			return now
		}
	}
	for _, s := range r.byID {
		for i := 0; s != nil && i < len(ids); i++ {
			progress, keeps := s.progress[ids[i]]
			if !s.reported() {
				keeps = s.keptGrowing.has(ids[i])
			}
			if keeps && !s.knowsProgress(ids[i]) {
				return now
			}
			furthest = max(furthest, progress)
		}
	}
	return furthest
}

// knowsProgress reports whether the server's last report shows how far along its copy is. An engine that has
// just started gives none, and a server that is loading the replica again may have another copy beside it.
func (s *server) knowsProgress(id placement.SegmentID) bool {
	if !s.running() || !s.heard() || s.progress[id] == 0 {
		return false
	}
	rep := s.session.repairs[id]
	return rep == nil || !rep.lacking || rep.confirmed
}

// Keeps reports whether a server has a copy of a growing segment, listed or not. Of one that
// has given no progress in this term that is not known. It has then been silent since the term
// began, and does not matter if a listed replica has read past that.
func (r *Roster) Keeps(server placement.ServerID, id placement.SegmentID) (keeps, known bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	s, g := r.numbered(server), r.growing[id]
	if s == nil || g == nil {
		return false, true // Either is newer than the last version applied.
	}
	if s.progress != nil {
		keeps = slices.ContainsFunc(r.withFormer(id), func(id placement.SegmentID) bool {
			_, reported := s.progress[id]
			return reported
		})
		return keeps || s.withheld, true
	}
	furthest, _ := r.front(id, g.replicas)
	return false, r.lead != nil && furthest >= r.lead.began.UnixMilli()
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
