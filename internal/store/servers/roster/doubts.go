package roster

import (
	"cmp"

	"github.com/tidemark/tidemark/internal/protocol/holdings"
	"github.com/tidemark/tidemark/internal/store/servers/ledger"
	"github.com/tidemark/tidemark/placement"
)

// A copy is in doubt if its server never heard how the change that ordered it ended. Usually that failed in an election,
// and its writer sent it again. But if the store has forgotten its commit, the copy may be all that is left of it.

// doubts is a server's report of such copies. Nothing in it changes.
type doubts struct {
	count int
	some  []holdings.Segment
}

// findings is what a revision makes of a report.
type findings struct {
	// matched copies have the data of a segment that is online under their name.
	matched []placement.SegmentID
	// unlisted ones are in the ledger, which may show their server that they were committed. They count until it says so.
	unlisted []placement.SegmentID
	rest     ledger.InDoubt
}

func (v *revision) weighDoubts(server placement.ServerID, d *doubts) (f findings) {
	f.rest.Count = d.count
	for _, s := range d.some {
		seg, listed := v.snapshot.Table(s.Table).Lookup(s.Name)
		if listed && len(seg.Online) > 0 && (seg.ID == s.ID || keyOf(describe(s.Table, &seg)) == keyOf(s)) {
			f.matched = append(f.matched, s.ID)
			f.rest.Count--
			continue
		}
		ref := ledger.Ref{Table: s.Table, Name: s.Name, ID: s.ID}
		f.rest.First = cmp.Or(f.rest.First, ref)
		if e, _ := v.scales.Find(server, ref); e.WasListed() {
			f.unlisted = append(f.unlisted, s.ID)
		}
	}
	return f
}

func (f *findings) send(l *link) {
	l.SendIDs(holdings.Matched, f.matched)
	l.SendIDs(holdings.Unlisted, f.unlisted)
}
