package roster

import (
	"context"
	"time"

	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/internal/protocol/holdings"
	"github.com/tidemark/tidemark/internal/store/idset"
	"github.com/tidemark/tidemark/internal/store/servers/ledger"
	"github.com/tidemark/tidemark/placement"
)

// gatherReports lets servers that return together share one scan. It outlasts
// gatherNews, so that their audits do not end in the middle of an amendment.
const gatherReports = 30 * time.Millisecond

// audit compares all that a server holds with all that is listed for it.
// Changes go on meanwhile. The replicas that they touch are dealt with as they
// commit, so the audit leaves those alone; every other replica is listed alike
// in all versions since the session began, so any one of them will do.
type audit struct {
	changed map[placement.SegmentID]struct{}
	// The sizes of the listing and of what the server keeps, when the session began.
	expected, held int
	asked          bool      // For its report; see admit.
	newRun         bool      // See [session.beginsRun].
	unordered      idset.Set // The server's, when the session began.

	// Once the report is complete, only the auditing goroutine uses the rest.
	complete    bool
	kept, spare []placement.SegmentID
	findings    []finding
	absent      ledger.Heirs
	unlisted    []placement.SegmentID // Kept all the same.
}

// finding is a listed replica that needs a load order.
type finding struct {
	segment  holdings.Segment
	standing standing
	lacking  bool
}

func (r *Roster) report(ses *session, m holdings.Message) {
	a := ses.audit
	switch {
	case ses.gathering != nil:
		r.gather(ses, m)
	case a == nil || !a.asked || a.complete:
	case m.Kind == holdings.Kept:
		if a.kept == nil {
			// Left to grow, it would make several times its size in garbage. The
			// count is only the server's word, so it is bounded.
			a.kept = make([]placement.SegmentID, 0, min(max(a.held, 0), auditBudget))
		}
		a.kept = append(a.kept, m.IDs...)
	case m.Kind == holdings.Spare:
		a.spare = append(a.spare, m.IDs...)
	default:
		a.complete = true
		r.lead.reports = append(r.lead.reports, ses)
		signal(r.lead.wakeAudit)
	}
}

func (r *Roster) auditLoop(ctx context.Context, l *lead) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-l.wakeAudit:
		}
		if !backoff.Sleep(ctx, gatherReports) {
			return
		}
		sessions, byID, snapshot := r.takeReports(l)
		if len(byID) > 0 {
			// The scan reads every replica, so it runs without the lock.
			began := time.Now()
			compare(snapshot, byID)
			r.metrics.scans.Observe(time.Since(began).Seconds())
		}
		for id, a := range byID {
			if a != nil {
				a.findAbsent(placement.ServerID(id), r.Date())
			}
		}
		for _, ses := range sessions {
			r.conclude(ses)
		}
		r.mu.Lock()
		r.admit(l)
		r.mu.Unlock()
	}
}

func (r *Roster) takeReports(l *lead) (sessions []*session, byID []*audit, _ *placement.Snapshot) {
	r.mu.Lock()
	defer r.mu.Unlock()
	sessions = l.reports
	l.reports = nil
	for _, ses := range sessions {
		if s := ses.server; !s.listed {
			ses.audit.unlisted = ses.audit.kept // Nothing is listed for it, so no scan is needed.
		} else if s.session == ses {
			*slot(&byID, s.record.ID) = ses.audit
		}
	}
	return sessions, byID, r.snapshot
}

func (r *Roster) conclude(ses *session) {
	r.mu.Lock()
	defer r.mu.Unlock()
	s, a := ses.server, ses.audit
	if s.session != ses {
		return
	}
	ses.sendHad(a)
	ses.predates = s.listed && ledger.MayPredate(r.snapshot, s.record.ID, a.unlisted)
	lacking, extra := 0, 0
	for _, f := range a.findings {
		if _, changed := a.changed[f.segment.ID]; !changed {
			r.startRepair(ses, f)
			if f.lacking {
				lacking++
			}
		}
	}
	for _, id := range a.unlisted {
		// A pinned replica is unlisted only until its change commits.
		if _, changed := a.changed[id]; !changed && s.pinOf(id) == nil {
			r.releaseFound(ses, id)
			extra++
		}
	}
	ses.withholdReloads()
	ses.audit = nil
	r.sendOrders()
	r.reconsider(s)
	r.metrics.audits.Inc()
	r.cfg.Logger.Info("compared a server with its listing", "server", s.name, "held", len(a.kept), "lacking", lacking, "unlisted", extra)
}
