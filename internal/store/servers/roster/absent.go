package roster

import (
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/protocol/holdings"
	"github.com/tidemark/tidemark/internal/store/idset"
	"github.com/tidemark/tidemark/internal/store/servers/ledger"
	"github.com/tidemark/tidemark/placement"
)

// A server may begin a run without one of its volumes. It then loads its replicas again, and has two copies
// of each, though it will only ever unload one. This file has the ledger keep heirs for the others.

// beginsRun reports whether a snapshot's ledger has yet to record the session's run.
func (ses *session) beginsRun(snapshot *placement.Snapshot, id placement.ServerID) bool {
	return ledger.RunOf(snapshot, id).Incarnation != ses.link.peer.Incarnation
}

// recordedRun returns the session's run, or the zero value until the ledger has it. It then stays for as long as the session.
func (ses *session) recordedRun(snapshot *placement.Snapshot) ledger.Run {
	if ses.run == (ledger.Run{}) {
		if run := ledger.RunOf(snapshot, ses.server.record.ID); run.Incarnation == ses.link.peer.Incarnation {
			ses.run = run
		}
	}
	return ses.run
}

// findAbsent gathers the heirs of the listed copies that a new run lacks.
func (a *audit) findAbsent(server placement.ServerID, date time.Time) {
	a.absent = ledger.Heirs{}
	for i := range a.findings {
		if seg := &a.findings[i].segment; a.newRun && a.misses(seg.ID) {
			a.absent.AddAbsent(server, refOf(seg), mayHaveRead(seg.Growing, date))
		}
	}
}

// withholdReloads keeps back an audit's orders until its heirs are on record. Once the copies have been loaded again, no later audit would miss them.
func (ses *session) withholdReloads() {
	if absent := ses.audit.absent; len(absent) > 0 {
		absent.AddAll(ses.server.absent)
		ses.server.absent = absent
		for i := range ses.loads {
			ses.repairs[ses.loads[i].ID].withheld = true
		}
		ses.reloads, ses.loads = append(ses.loads, ses.reloads...), nil
	}
}

// misses reports whether the server lacks a copy that it may once have loaded.
func (a *audit) misses(id placement.SegmentID) bool {
	_, kept := slices.BinarySearch(a.kept, id)
	_, spare := slices.BinarySearch(a.spare, id)
	return !kept && !spare && !a.unordered.Has(id)
}

// mayHaveRead returns how far along a copy may be, if it has just been missed.
func mayHaveRead(growing bool, date time.Time) ledger.Reach {
	if growing {
		return date.UnixMilli()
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

// withhold keeps back a change's order that could hide the absence of an earlier run's copy: from the audit, or by ending its entry.
func (r *Roster) withhold(ses *session, w *waiter) bool {
	w.withheld = false
	if ses.sawAll {
		return false
	}
	s := ses.server
	run := ses.recordedRun(r.snapshot)
	if r.finder == nil {
		r.finder = ledger.NewScales(r.snapshot, nil)
	}
	for _, l := range w.loads {
		ref := ledger.RefOf(l.Table, l.Segment)
		if e, named := r.finder.Find(s.record.ID, ref); (named || e.IsRecorded()) && !run.Saw(&e) || r.mayMiss(ses, ref) {
			r.presumeAbsent(s, ref, l.Segment.Growing)
			w.withheld = true
		}
	}
	return w.withheld
}

// mayMiss reports whether a new run's audit may yet miss a listed copy, or has missed it and awaits the record of that.
func (r *Roster) mayMiss(ses *session, ref ledger.Ref) bool {
	if a := ses.audit; a != nil && a.newRun {
		seg := find(r.snapshot, ref.Table, ref.Name, ref.ID)
		return !a.unordered.Has(ref.ID) && standingOf(&seg, ses.server.record.ID) != unlisted
	}
	rep := ses.repairs[ref.ID]
	return rep != nil && rep.withheld
}

// withholdRepair does the same for a repair, while the audit waits for its turn.
func (r *Roster) withholdRepair(ses *session, seg holdings.Segment) bool {
	if a := ses.audit; a == nil || !a.newRun || a.asked {
		return false
	}
	r.presumeAbsent(ses.server, refOf(&seg), seg.Growing)
	ses.repairs[seg.ID].withheld = true
	ses.reloads = append(ses.reloads, seg)
	return true
}

func (r *Roster) presumeAbsent(s *server, ref ledger.Ref, growing bool) {
	if s.absent == nil {
		s.absent = ledger.Heirs{}
	}
	s.absent.AddAbsent(s.record.ID, ref, mayHaveRead(growing, r.Date()))
	r.lead.review(s)
}

func refOf(seg *holdings.Segment) ledger.Ref {
	return ledger.Ref{Table: seg.Table, Name: seg.Name, ID: seg.ID}
}

// recordRun goes in the version that counts a server as up.
func (a *amendment) recordRun(id placement.ServerID, ses *session) {
	if ses.beginsRun(a.head, id) {
		a.delta.Facts = append(a.delta.Facts, ledger.BeginRun(id, ses.link.peer.Incarnation)(a.head))
		if ses.predates { // Its account was given without them.
			a.delta.Facts = append(a.delta.Facts, ledger.Doubt(id))
		}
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
	ended := func(seg holdings.Segment) bool { return ses.repairs[seg.ID] == nil || !ses.repairs[seg.ID].withheld }
	// A segment that was described anew meanwhile is ordered twice, as it would have been.
	for _, seg := range slices.DeleteFunc(ses.reloads, ended) {
		ses.repairs[seg.ID].withheld = false
		r.orderLoad(ses, seg)
	}
	ses.reloads = nil
	r.sendOrders()
	for _, w := range s.waiters {
		if w.withheld {
			w.withheld = false
			r.sendLoad(ses, w.order(), w.ended())
		}
	}
}
