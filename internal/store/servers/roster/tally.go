package roster

import (
	"github.com/tidemark/tidemark/internal/protocol/holdings"
	"github.com/tidemark/tidemark/internal/store/idset"
	"github.com/tidemark/tidemark/internal/store/servers/ledger"
	"github.com/tidemark/tidemark/placement"
)

// A server that restarts before it has unloaded a range may have lost a part of it. The range's digest shows whether it has.

// rangeKey names a range. A version records one for a table at most.
type rangeKey struct {
	table   string
	version placement.Version
}

// tally is those of a range's copies whose unloads a session was allowed.
type tally struct {
	ids    idset.Set // A server may ask twice.
	digest holdings.Digest
}

// tally takes a copy whose unload is allowed, if it is in a range of an earlier run.
func (ses *session) tally(q *question, run ledger.Run) {
	if q.named || !q.entry.IsRecorded() || run.Saw(&q.entry) {
		return
	}
	if ses.tallies == nil {
		ses.tallies = map[rangeKey]*tally{}
	}
	key := rangeKey{q.Table, q.entry.Version}
	if ses.tallies[key] == nil {
		ses.tallies[key] = &tally{ids: idset.Set{}}
	}
	if t := ses.tallies[key]; !t.ids.Has(q.ID) {
		t.ids.Add(q.ID)
		t.digest.Add(q.ID)
	}
}

// wasAllowedAll reports whether the session was allowed to unload just those copies that its server had in a range.
func (ses *session) wasAllowedAll(e *ledger.Entry) bool {
	t := ses.tallies[rangeKey{e.Table, e.Version}]
	sum, recorded := e.Digests[ses.server.record.ID]
	return t != nil && recorded && uint32(t.digest.Sum) == sum
}
