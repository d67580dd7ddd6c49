package roster

import (
	"cmp"
	"slices"

	"github.com/tidemark/tidemark/internal/protocol/holdings"
	"github.com/tidemark/tidemark/placement"
)

// maxProblems bounds the problems in one server's [Status].
const maxProblems = 20

// Problem says why a listed replica is not loaded.
type Problem struct {
	Table   string `json:"table"`
	Segment string `json:"segment"`
	Problem string `json:"problem"`
}

// Report returns what a server has said of a load that a ticket ordered.
func (r *Roster) Report(server placement.ServerID, id placement.SegmentID) holdings.Report {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.reportOf(server, id)
}

func (r *Roster) reportOf(server placement.ServerID, id placement.SegmentID) holdings.Report {
	if s := r.numbered(server); s != nil {
		if p := s.pinOf(id); p != nil {
			report := p.Report
			if p.confirmed && p.chase != nil {
				report.Problem = r.shortfall(s, p, p.chase.goal)
			}
			return report
		}
	}
	return holdings.Report{}
}

// troubled takes a server's word that it has not loaded some replicas.
func (r *Roster) troubled(ses *session, m holdings.Message) {
	s := ses.server
	for _, id := range m.IDs {
		if p := s.pinOf(id); p != nil && !p.confirmed {
			p.Problem = m.Text
			p.refused = m.Kind == holdings.Refuse
		}
		if rep := ses.repairs[id]; rep != nil && !rep.confirmed {
			ses.noteProblem(id, m.Text)
			if m.Kind == holdings.Refuse {
				r.distrust(ses, id, m.Text)
			}
		}
	}
	r.wakeWaiters(s)
}

// distrust keeps a replica that is under repair offline, or takes it offline.
func (r *Roster) distrust(ses *session, id placement.SegmentID, why string) {
	rep := ses.repairs[id]
	rep.confirmed = false
	rep.lacking = true
	ses.noteProblem(id, why)
	if !rep.awaited {
		r.suspect(ses, id)
	}
}

func (ses *session) noteProblem(id placement.SegmentID, why string) {
	if ses.problems == nil {
		ses.problems = map[placement.SegmentID]string{}
	}
	ses.problems[id] = why
}

// someProblems returns a few of the session's problems, in order of name.
func (ses *session) someProblems() (some []Problem) {
	for id, why := range ses.problems {
		if len(some) == maxProblems {
			break
		}
		rep := ses.repairs[id]
		some = append(some, Problem{rep.table, rep.name, why})
	}
	slices.SortFunc(some, func(a, b Problem) int {
		return cmp.Or(cmp.Compare(a.Table, b.Table), cmp.Compare(a.Segment, b.Segment))
	})
	return some
}

// Problem says why a listed replica is not loaded, if its server has said, or is behind. Only
// the sequencing member knows.
func (r *Roster) Problem(server placement.ServerID, id placement.SegmentID) string {
	r.mu.Lock()
	defer r.mu.Unlock()
	if s := r.numbered(server); s != nil && s.session != nil {
		return cmp.Or(s.session.problems[id], r.lagProblem(s, id))
	}
	return ""
}

// describedAnew orders again the replicas that a new fact about their segment
// concerns, though their standing is as it was.
func (r *Roster) describedAnew(table string, old, now *placement.Segment) {
	for _, id := range slices.Concat(now.Online, now.Offline) {
		s, standing := r.numbered(id), standingOf(now, id)
		if s == nil || s.session == nil || standing != standingOf(old, id) {
			continue
		}
		ses := s.session
		switch rep := ses.repairs[now.ID]; {
		case rep != nil:
			// Its load may be failing for want of the new URI.
			rep.wanted = now.DataDigest
			r.orderLoad(ses, describe(table, now))
		case old.DataDigest != now.DataDigest && !now.Growing: // See compareFirstRows for the others.
			// It was loaded before any replica gave a digest, and may give one now.
			r.startRepair(ses, finding{describe(table, now), standing, false})
		}
	}
}
