package roster

import (
	"github.com/tidemark/tidemark/internal/protocol/holdings"
	"github.com/tidemark/tidemark/placement"
)

// repair is a listed replica that its server has been ordered to load. It ends
// once the server has confirmed it and the listing agrees.
type repair struct {
	table, name string
	confirmed   bool
	awaited     bool // It is listed so, or an amendment is about to list it so.
	// lacking is set if the server is not known to hold it, in which case it
	// must not stay online while it loads.
	lacking bool
	// withheld says that no order for it has gone out; see [session.withholdReloads].
	withheld bool
	// The segment's data digest, and the one that the server confirmed. Either may be 0.
	wanted, digest uint64
}

// follow brings a server in line with a committed change to one of its replicas.
// The pin is nil if no ticket wants the replica.
func (r *Roster) follow(ses *session, table string, seg *placement.Segment, to standing, p *pin) {
	if ses.audit != nil {
		ses.audit.changed[seg.ID] = struct{}{}
	}
	delete(ses.bars, seg.ID)
	// The server may have confirmed the replica for a ticket, or for a repair.
	var confirmed bool
	var digest uint64
	pinned := p != nil
	if pinned && p.confirmed {
		confirmed, digest = true, p.DataDigest
	} else if rep := ses.repairs[seg.ID]; rep != nil {
		confirmed, digest = rep.confirmed, rep.digest
	}
	switch {
	case to == unlisted:
		if ses.repairs[seg.ID] != nil {
			r.lead.doubt() // By an older listing, it would now pass for loaded.
		}
		ses.endRepair(seg.ID)
		if !pinned { // Otherwise the last ticket releases it.
			r.orderRelease(ses, seg.ID)
		}
		return
	case confirmed && !holdings.Agree(digest, seg.DataDigest):
		r.startRepair(ses, finding{describe(table, seg), to, false})
		r.distrust(ses, seg.ID, holdings.OtherData)
	case confirmed && to == awaited:
		// It confirmed too late for the change, so an amendment lists it online.
		r.setRepair(ses, seg.ID, &repair{table: table, name: seg.Name, confirmed: true, awaited: true, wanted: seg.DataDigest, digest: digest})
		r.suspect(ses, seg.ID)
	case confirmed:
		ses.endRepair(seg.ID)
	default:
		// Online and unconfirmed means that the server was replaced between
		// the last check of its confirmation and the commit.
		r.startRepair(ses, finding{describe(table, seg), to, to == online})
		if pinned && p.Problem != "" {
			ses.noteProblem(seg.ID, p.Problem)
		}
	}
	r.adoptIfShown(ses, table, seg)
	// The server remembers this version, to notice a store that has forgotten it.
	// It is read first because an atomic store for each replica would slow a large change.
	if version := r.snapshot.Version(); confirmed && pinned && ses.link.committed.Load() != version && r.lead.ctx.Err() == nil {
		ses.link.committed.Store(version)
	}
}

func (r *Roster) startRepair(ses *session, f finding) {
	seg := f.segment
	rep := ses.repairs[seg.ID]
	if rep == nil {
		rep = &repair{table: seg.Table, name: seg.Name}
		r.setRepair(ses, seg.ID, rep)
		if !r.withholdRepair(ses, seg) {
			r.orderLoad(ses, seg)
		}
	}
	rep.awaited = f.standing == awaited
	rep.wanted = seg.DataDigest
	if f.lacking {
		rep.lacking = true
		r.suspect(ses, seg.ID)
	}
}

func (r *Roster) setRepair(ses *session, id placement.SegmentID, rep *repair) {
	r.setbacks.Add(1)
	if ses.repairs == nil {
		ses.repairs = map[placement.SegmentID]*repair{}
	}
	ses.repairs[id] = rep
	delete(ses.problems, id)
}

func (ses *session) endRepair(id placement.SegmentID) {
	delete(ses.repairs, id)
	delete(ses.problems, id)
	if len(ses.repairs) == 0 {
		// A map never shrinks, and a wiped server makes these large.
		ses.repairs = nil
		ses.suspects = nil
		ses.problems = nil
	}
}

func (r *Roster) suspect(ses *session, id placement.SegmentID) {
	ses.suspects = append(ses.suspects, id)
	if len(ses.suspects) == 1 { // Otherwise it is up for review already.
		r.lead.review(ses.server)
	}
}
