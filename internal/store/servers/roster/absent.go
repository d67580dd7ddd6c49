package roster

import (
	"context"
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

// recordAbsent commits the heirs of the listed copies that some audits did not find. It reports false if the term ended first.
func (r *Roster) recordAbsent(ctx context.Context, l *lead, byID []*audit) bool {
	heirs := ledger.Heirs{}
	for id, a := range byID {
		if a == nil || !a.newRun {
			continue
		}
		for i := range a.findings {
			if seg := &a.findings[i].segment; a.misses(seg.ID) {
				heirs.AddAbsent(placement.ServerID(id), ledger.Ref{Table: seg.Table, Name: seg.Name, ID: seg.ID}, mayHaveRead(seg.Growing))
			}
		}
	}
	for {
		err := l.commitEdits(ctx, heirs.Edits())
		if err == nil || !r.retry(ctx, "recording absent copies", err) {
			return err == nil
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
			if s.early == nil {
				s.early = ledger.Heirs{}
			}
			s.early.AddAbsent(s.record.ID, ref, mayHaveRead(l.Segment.Growing))
		}
	}
}

// recordRun goes in the version that counts a server as up.
func (a *amendment) recordRun(id placement.ServerID, ses *session) {
	if ses.beginsRun(a.head, id) {
		a.delta.Facts = append(a.delta.Facts, ledger.BeginRun(id, ses.link.peer.Incarnation)(a.head))
	}
	for _, edit := range ses.server.early.Edits() {
		a.delta.Facts = append(a.delta.Facts, edit(a.head))
	}
}

// settleEarly forgets a server's early loads once their heirs are on record, and otherwise asks for another amendment.
func (r *Roster) settleEarly(l *lead, s *server) {
	if len(s.early.Missing(r.snapshot)) == 0 {
		s.early = nil
	} else {
		l.review(s)
	}
}
