package roster

import (
	"time"

	"github.com/tidemark/tidemark/internal/feed/bootclock"
	"github.com/tidemark/tidemark/internal/protocol/holdings"
	"github.com/tidemark/tidemark/internal/store/servers/copies"
	"github.com/tidemark/tidemark/internal/store/servers/ledger"
	"github.com/tidemark/tidemark/placement"
)

// evidenceLife is how long a server's word for its copies lets them stand in for others.
const evidenceLife = 3 * holdings.BeatEvery

// standsIn reports whether a server's copies may stand in for others at this moment. That it is listed
// as running is not enough: that gives it the benefit of every doubt, which suits only routing.
func (r *Roster) standsIn(s *server) bool {
	_, stands := r.standsInFor(s)
	return stands
}

// standsInFor also says how long that is sure to last, unless the server takes its word back or there is some other doubt.
func (r *Roster) standsInFor(s *server) (left time.Duration, stands bool) {
	if s == nil || !s.serving() || !s.session.verified {
		return 0, false
	}
	l := s.session.link
	if at := holdings.Stamp(l.vouchedAt.Load()); at != 0 {
		left = evidenceLife - l.Now().Sub(at)
		return left, left > 0
	}
	// It has yet to send a stamped beat. Arrival dates its word only if this member has not been paused meanwhile.
	return 0, time.Since(*l.heardAt.Load()) < min(evidenceLife, r.lead.steady-tick) && !r.lead.paused()
}

// relyOn is [Roster.standsIn] for evidence that is kept. [Roster.expireEvidence] then watches the server.
func (r *Roster) relyOn(s *server, now bootclock.Instant) bool {
	left, stands := r.standsInFor(s)
	if stands {
		s.session.reliedOn = true
		r.lead.soundUntil = min(r.lead.soundUntil, now.Add(left))
	}
	return stands
}

// Evidence is a [ledger.Evidence] of this moment. Whatever gives up a copy for good goes by it: an
// unload, a drain, a retirement and a drop for retention. It takes the lock.
func (r *Roster) Evidence(id placement.SegmentID, growing bool, replicas copies.Replicas) ledger.Reach {
	return r.evidenceAmong(id, growing, replicas, anyServer)
}

func anyServer(placement.ServerID) bool { return true }

func (r *Roster) evidenceAmong(id placement.SegmentID, growing bool, replicas copies.Replicas, counts func(placement.ServerID) bool) ledger.Reach {
	r.mu.Lock()
	defer r.mu.Unlock()
	reach, now := ledger.Nowhere, bootclock.Now()
	for _, servers := range [...][]placement.ServerID{replicas.Online, replicas.Disabled} {
		for _, server := range servers {
			s := r.numbered(server)
			if !counts(server) || !r.relyOn(s, now) || s.session.repairs[id] != nil {
				continue
			}
			switch {
			case !growing:
				return ledger.Whole
			case s.heard():
				reach = max(reach, s.progress[id])
			default:
				reach = max(reach, 0)
			}
		}
	}
	return reach
}

// staying is the evidence for an unload. It leaves out draining servers, which may be stopped for good with no further check.
func (r *Roster) staying(snapshot *placement.Snapshot) ledger.Evidence {
	return r.evidenceOfMany(func(server placement.ServerID) bool {
		record, _ := snapshot.Server(server)
		return record.Declared != placement.Draining
	})
}

// doubt voids the evidence that has been gathered without the lock.
func (l *lead) doubt() { l.doubts++ }

// expireEvidence does that if some of it has grown too old, or been taken back. Every request
// to unload calls it, so it goes over the servers only when one of those may have happened.
func (r *Roster) expireEvidence() {
	now := bootclock.Now()
	if r.lead == nil || !r.wordTakenBack.Swap(false) && now < r.lead.soundUntil {
		return
	}
	r.lead.soundUntil = now.Add(evidenceLife)
	for _, s := range r.byID {
		if s != nil && s.session != nil && s.session.reliedOn && !r.relyOn(s, now) {
			s.session.reliedOn = false
			r.lead.doubt()
		}
	}
}
