package roster

import (
	"time"

	"github.com/tidemark/tidemark/internal/protocol/holdings"
	"github.com/tidemark/tidemark/placement"
)

// That the sequencer has lost a server does not show that routers have. So others are asked, and
// their word decides one thing alone: whether routers are told to stop using it.

const (
	// lateAfter is the silence after which a beat has been missed. Asking from then on, and not
	// only once the server is lost, has a dead one marked down no later than if nobody were asked.
	lateAfter = 3 * holdings.BeatEvery / 2
	askEvery  = 3 * tick
	// wordLife is how long a server stays up after a witness has reached it.
	wordLife = deadAfter
)

func (v *liveness) late() bool { return v.lost || v.hungUp || v.silent > lateAfter }

// answers reports whether the server is listed as alive, heard or not, and is not about to be marked down.
func (s *server) answers() bool {
	if s.lost {
		return s.record.Alive && s.vouched > 0
	}
	return s.listed && s.record.Alive && (s.session == nil || !s.session.leaving)
}

// inquire takes one tick. It asks about the servers that are late, and not yet down.
func (r *Roster) inquire(l *lead) {
	var ids []placement.ServerID
	for _, s := range r.servers {
		s.askIn = max(0, s.askIn-tick)
		if s.listed && s.record.Alive && s.askIn == 0 && s.late() {
			s.askIn = askEvery
			ids = append(ids, s.record.ID)
		}
	}
	if len(ids) > 0 {
		go r.cfg.Inquire(l.ctx, ids, func(reached []placement.ServerID) { r.takeWord(l, reached) })
	}
}

func (r *Roster) takeWord(l *lead, reached []placement.ServerID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, id := range reached {
		if s := r.numbered(id); s != nil && r.lead == l {
			s.vouched = wordLife
		}
	}
}

// beatsAsListed reports whether beats come from the address that routers use, and from a process whose disk has been compared.
func (s *server) beatsAsListed() bool {
	l := s.link
	return l != nil && l.peer.Address == s.record.Address && l.compared.Load() && time.Since(*l.heardAt.Load()) < lateAfter
}

// Hears splits servers into those that this member can vouch for by their beats, and the rest.
func (r *Roster) Hears(ids []placement.ServerID) (heard, rest []placement.ServerID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, id := range ids {
		if s := r.numbered(id); s != nil && s.beatsAsListed() {
			heard = append(heard, id)
		} else {
			rest = append(rest, id)
		}
	}
	return heard, rest
}
