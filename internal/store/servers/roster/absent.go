package roster

import (
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/store/idset"
	"github.com/tidemark/tidemark/internal/store/servers/ledger"
	"github.com/tidemark/tidemark/internal/store/upgrade"
	"github.com/tidemark/tidemark/placement"
)

// A server may begin a run without one of its volumes. It then loads its replicas again, and has two copies
// of each, though it will only ever unload one. This file has the ledger keep heirs for the others.

// beginsRun reports whether a snapshot's ledger has yet to record the session's run.
func (ses *session) beginsRun(snapshot *placement.Snapshot, id placement.ServerID) bool {
	return upgrade.Finished(snapshot) && ledger.RunOf(snapshot, id).Incarnation != ses.link.peer.Incarnation
}

// findAbsent gathers the heirs of the listed copies that a new run lacks.
func (a *audit) findAbsent(server placement.ServerID) {
	a.absent = ledger.Heirs{}
	for i := range a.findings {
		if seg := &a.findings[i].segment; a.newRun && a.misses(seg.ID) {
			a.absent.AddAbsent(server, ledger.Ref{Table: seg.Table, Name: seg.Name, ID: seg.ID}, mayHaveRead(seg.Growing))
		}
	}
}

// withholdReloads keeps back an audit's orders until its heirs are on record. Once the copies have been loaded again, no later audit would miss them.
func (ses *session) withholdReloads() {
	if absent := ses.audit.absent; len(absent) > 0 {
		absent.AddAll(ses.server.absent)
		ses.server.absent = absent
		ses.reloads, ses.loads = ses.loads, nil
		for i := range ses.reloads {
			ses.repairs[ses.reloads[i].ID].withheld = true
		}
	}
}

// misses reports whether the server lacks a copy that it may once have loaded.
func (a *audit) misses(id placement.SegmentID) bool {
	_, kept := slices.BinarySearch(a.kept, id)
	_, spare := slices.BinarySearch(a.spare, id)
	return !kept && !spare && !a.unordered.Has(id)
}

// mayHaveRead returns how far along a copy may be, if it has just been missed.
func mayHaveRead(growing bool) ledger.Reach {
	if growing {
		return time.Now().UnixMilli()
	}
	return 0
}

// noteUnordered follows a change to a replica whose server has no session, and so gets no order.
func (s *server) noteUnordered(id placement.SegmentID, from, to standing) {
	switch {
	case to == unlisted:
		s.unordered.Remove(id)
	case from == unlisted && to != online:
		if s.unordered == nil {
			s.unordered = idset.Set{}
		}
		s.unordered.Add(id)
	}
}

// noteEarly takes the loads that a change orders before the session's run is on record.
// They may hide that an earlier copy is absent: from the audit, or by ending its entry.
func (r *Roster) noteEarly(ses *session, loads []*Load) {
	s := ses.server
	if ses.verified || !ses.beginsRun(r.snapshot, s.record.ID) {
		return
	}
	scales := ledger.NewScales(r.snapshot, nil, nil)
	for _, l := range loads {
		ref := ledger.RefOf(l.Table, l.Segment)
		seg := find(r.snapshot, ref.Table, ref.Name, ref.ID)
		_, leaving := scales.Find(s.record.ID, ref)
		if leaving || ses.audit != nil && !ses.audit.unordered.Has(ref.ID) && standingOf(&seg, s.record.ID) != unlisted {
			if s.absent == nil {
				s.absent = ledger.Heirs{}
			}
			s.absent.AddAbsent(s.record.ID, ref, mayHaveRead(l.Segment.Growing))
		}
	}
}

// recordRun goes in the version that counts a server as up.
func (a *amendment) recordRun(id placement.ServerID, ses *session) {
	if ses.beginsRun(a.head, id) {
		a.delta.Facts = append(a.delta.Facts, ledger.BeginRun(id, ses.link.peer.Incarnation)(a.head))
	}
}

func (a *amendment) recordAbsent(s *server) {
	for _, edit := range s.absent.Missing(a.head) {
		a.delta.Facts = append(a.delta.Facts, edit(a.head))
	}
}

// settleAbsent orders the reloads once the heirs are on record, and otherwise asks for another amendment.
func (r *Roster) settleAbsent(l *lead, ses *session) {
	s := ses.server
	if len(s.absent.Missing(r.snapshot)) > 0 {
		l.review(s)
		return
	}
	s.absent = nil
	for _, seg := range ses.reloads {
		if rep := ses.repairs[seg.ID]; rep != nil && rep.withheld {
			r.orderLoad(ses, seg)
		}
	}
	ses.reloads = nil
	r.sendOrders()
}
