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
	// matched copies have the data of a segment that has been online under their name.
	matched []placement.SegmentID
	// unlisted ones are in the ledger, which may show their server that they were committed. They count until it says so.
	unlisted []placement.SegmentID
	rest     ledger.InDoubt
}

func (v *revision) weighDoubts(server placement.ServerID, d *doubts) (f findings) {
	f.rest.Count = d.count
	ended := v.haveEnded(d.some)
	for i, s := range d.some {
		seg, listed := v.snapshot.Table(s.Table).Lookup(s.Name)
		if ended[i] || listed && len(seg.Online) > 0 && (seg.ID == s.ID || keyOf(describe(s.Table, &seg)) == keyOf(s)) {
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

// haveEnded reports, for each copy, whether its data was online under its name until this term ended that.
func (v *revision) haveEnded(copies []holdings.Segment) []bool {
	if len(copies) == 0 {
		return nil
	}
	keys, ended := make([]dataKey, len(copies)), make([]bool, len(copies))
	for i, s := range copies {
		keys[i] = keyOf(s)
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	for i, key := range keys {
		_, ended[i] = v.lead.ended.get(key)
	}
	return ended
}

// noteEnded remembers a segment that a version has dropped or replaced, for a server that reports its doubts only afterwards.
// What an earlier term ended says nothing, since the forgotten change may be one that brought it back.
func (l *lead) noteEnded(table string, seg *placement.Segment) {
	if l != nil && len(seg.Online) > 0 && !placement.IsStaged(table) {
		l.ended.put(keyOf(describe(table, seg)), seg.ID)
	}
}

func (f *findings) send(l *link) {
	l.SendIDs(holdings.Matched, f.matched)
	l.SendIDs(holdings.Unlisted, f.unlisted)
}
