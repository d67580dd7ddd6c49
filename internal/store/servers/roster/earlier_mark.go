package roster

import (
	"slices"

	"github.com/tidemark/tidemark/internal/store/servers/copies"
	"github.com/tidemark/tidemark/placement"
)

// An earlier release could leave a segment to external servers and note nothing. Only the server that keeps
// its last real copy knows, and that is stopped when it is retired. So each is doubted, until it has said
// in a beat that it keeps no such copy. Its record is then marked, once and for all.

// findEarlier has a term mark servers if any segment calls for it. In most stores none does.
func (r *Roster) findEarlier(l *lead) {
	r.mu.Lock()
	snapshot := r.snapshot
	r.mu.Unlock()
	l.marksEarlier.Store(leavesEarlierToExternals(snapshot))
}

func leavesEarlierToExternals(snapshot *placement.Snapshot) (found bool) {
	if !slices.ContainsFunc(slices.Collect(snapshot.Servers()), func(s placement.Server) bool { return s.External }) {
		return false
	}
	fleet := copies.FleetOf(snapshot)
	var batch placement.Batch
	for t := range snapshot.Tables() {
		t.Scan(placement.Filter{}, &batch, func(b *placement.Batch) bool {
			found = slices.ContainsFunc(b.Groups, func(g placement.Group) bool {
				return slices.ContainsFunc(b.IDs[g.From:g.To], copies.IsEarlier) && fleet.OnlyExternal(copies.Replicas{Online: b.Online(g), Offline: b.Offline(g)})
			})
			return !found
		})
		if found {
			return true
		}
	}
	return false
}

// reviewEarlierMark has a server's record amended once the server has earned the mark.
func (l *lead) reviewEarlierMark(s *server) {
	ses := s.session
	if l.marksEarlier.Load() && ses != nil && s.listed && copies.MayKeepEarlier(s.record) && ses.link.noEarlierIn.Load() == ses.term {
		ses.clearsEarlier = true
		l.review(s)
	}
}
