package roster

import (
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/store/servers/copies"
	"github.com/tidemark/tidemark/placement"
)

// needsPerTick bounds the segments that are looked up for one server, under the roster's lock.
const needsPerTick = 256

// need is the search for an awaited replica whose segment has no copy to spare. While there is one, its server fails
// /readyz however long the load takes, since the next server to be restarted may have the last.
//
// One is enough, so the search rests on the one that it has found. When that is no longer
// needed it starts again, and the reason stands until it has been through them all.
type need struct {
	reason string              // Empty if there is none.
	from   placement.SegmentID // Where the search goes on.
	found  bool                // It rests there.
}

// reviewNeed looks at so many awaited replicas at most.
func (ses *session) reviewNeed(snapshot *placement.Snapshot, most int) {
	n := &ses.need
	if n.found {
		if ses.whyNeeded(snapshot, n.from) != "" {
			return
		}
		n.from, n.found = 0, false
	}
	at, _ := slices.BinarySearch(ses.awaited, n.from)
	for i, id := range ses.awaited[at:] {
		if i == most {
			n.from = id
			return
		}
		if reason := ses.whyNeeded(snapshot, id); reason != "" {
			*n = need{reason, id, true}
			return
		}
	}
	*n = need{}
}

// whyNeeded returns "" unless the replica is listed, and its segment has no copy to spare without it.
func (ses *session) whyNeeded(snapshot *placement.Snapshot, id placement.SegmentID) string {
	rep := ses.repairs[id]
	if rep == nil {
		return ""
	}
	t := snapshot.Table(rep.table)
	seg, listed := t.Lookup(rep.name)
	if !listed || seg.ID != id || !copies.FleetOf(snapshot).Needs(t, &seg, ses.server.record.ID) {
		return ""
	}
	return fmt.Sprintf("its replica of segment %q in table %q is not online yet, and no other can be spared", rep.name, rep.table)
}
