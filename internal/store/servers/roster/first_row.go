package roster

// A stream's name can pass to another stream, and a server that is new to the segment cannot see that. So a growing segment's
// digest is that of its first row. It comes with progress, since a segment has often no row yet when it is confirmed.

import (
	"iter"

	"github.com/tidemark/tidemark/placement"
)

// firstRows yields the digests that a segment's servers have reported.
func (r *Roster) firstRows(g *growth) iter.Seq2[*session, uint64] {
	return func(yield func(*session, uint64) bool) {
		for _, replica := range g.replicas {
			s := r.numbered(replica.server)
			if s == nil || s.session == nil {
				continue
			}
			if digest := s.session.firstRows[g.id]; digest != 0 && !yield(s.session, digest) {
				return
			}
		}
	}
}

// compareFirstRows has the first digest recorded. An online replica with another must confirm again, which it cannot.
func (r *Roster) compareFirstRows(l *lead, g *growth) {
	for ses, digest := range r.firstRows(g) {
		switch {
		case g.firstRow == 0:
			l.uneven[g] = struct{}{}
		case digest != g.firstRow && ses.repairs[g.id] == nil && !l.cold[g.table] && r.lead == l:
			if seg, _ := locate(r.snapshot, g.table, g.name, g.id); standingOf(&seg, ses.server.record.ID) == online {
				r.startRepair(ses, finding{describe(g.table, &seg), online, false})
				r.sendOrders()
			}
		}
	}
}

func (r *Roster) recordFirstRow(a *amendment, g *growth, table string, seg *placement.Segment) {
	for _, digest := range r.firstRows(g) {
		if seg.DataDigest == 0 {
			seg.DataDigest = digest
			a.room = max(0, a.room-1)
			a.put(table, seg)
		}
	}
}
