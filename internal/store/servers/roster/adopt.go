package roster

import (
	"context"
	"maps"

	"github.com/tidemark/tidemark/placement"
)

// An orphan may be all that is left of a change, so it stays one until a version shows it.
// If it is only ordered, or only staged, and that comes to nothing, it is an orphan as before.

// adopt tells a server that a version shows its replica. An orphan is then one no longer,
// and a restore can tell the replica from one whose change never committed.
func (r *Roster) adopt(ses *session, id placement.SegmentID) {
	if orphan, ok := ses.orphans.byID[id]; ok {
		delete(ses.orphans.byID, id)
		delete(ses.orphans.ids, orphan.key)
	}
	r.lead.ordered[ses] = struct{}{}
	ses.adopted = append(ses.adopted, id)
}

// adoptIfShown takes a replica that a version has listed, perhaps only in a staged table.
func (r *Roster) adoptIfShown(ses *session, table string, seg *placement.Segment) {
	if r.snapshot.Staged(table) == nil || r.snapshot.Table(table).Has(seg) {
		r.adopt(ses, seg.ID)
	}
}

// reviewOrphans has every orphan looked up. A switch shows replicas without naming
// them, and a server may have missed an adoption between sessions.
func (r *Roster) reviewOrphans() {
	if r.lead != nil {
		signal(r.lead.wakeAdopt)
	}
}

func (r *Roster) adoptLoop(ctx context.Context, l *lead) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-l.wakeAdopt:
		}
		for _, ses := range r.sessionsWithOrphans() {
			r.adoptShown(ses)
		}
	}
}

func (r *Roster) sessionsWithOrphans() (sessions []*session) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, s := range r.servers {
		if s.listed && s.session != nil && len(s.session.orphans.byID) > 0 {
			sessions = append(sessions, s.session)
		}
	}
	return sessions
}

// adoptShown looks names up without the lock, since that may build a table's index.
func (r *Roster) adoptShown(ses *session) {
	r.mu.Lock()
	orphans, snapshot, server := maps.Clone(ses.orphans.byID), r.snapshot, ses.server.record.ID
	r.mu.Unlock()
	var shown []placement.SegmentID
	for id, orphan := range orphans {
		if seg, _ := snapshot.Table(orphan.table).Lookup(orphan.name); seg.ID == id && standingOf(&seg, server) != unlisted {
			shown = append(shown, id)
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if ses.server.session != ses {
		return
	}
	for _, id := range shown {
		r.adopt(ses, id)
	}
	r.sendOrders()
}

// orphan is what a server has said of one.
type orphan struct {
	table, name string
	key         dataKey
}
