package roster

import (
	"maps"
	"slices"

	"github.com/tidemark/tidemark/internal/protocol/holdings"
	"github.com/tidemark/tidemark/internal/store/servers/ledger"
	"github.com/tidemark/tidemark/placement"
)

// inventory is what a server keeps beyond its listing. Nothing in it changes once it is complete.
type inventory struct {
	// asked is the last version whose orders the server had been sent when it was asked. The answer says nothing of any other.
	asked *placement.Snapshot
	// spare is the server's answer, and pinned what changes in flight then wanted there. Both ascend.
	spare, pinned []placement.SegmentID
}

// askInventory does nothing while some release may still be owed, since the server would leave that copy out.
func (r *Roster) askInventory(s *server) {
	ses := s.session
	if ses == nil || !ses.verified || ses.gathering != nil || len(r.sweeps) > 0 {
		return
	}
	ses.gathering = &inventory{asked: r.snapshot, pinned: slices.Sorted(maps.Keys(s.pins))}
	ses.link.sendUnhurried(r.lead.routine, holdings.Message{Kind: holdings.List, Text: holdings.SpareOnly})
}

// gather takes a part of the answer.
func (r *Roster) gather(ses *session, m holdings.Message) {
	switch m.Kind {
	case holdings.Spare:
		ses.gathering.spare = append(ses.gathering.spare, m.IDs...)
	case holdings.Listed:
		if ses.inventory == nil && !ledger.WithoutOrphans(r.snapshot, ses.server.record.ID) {
			signal(r.lead.wakeLedger) // It cannot be drained until then.
		}
		slices.Sort(ses.gathering.spare)
		ses.inventory = ses.gathering
		ses.gathering = nil
	}
}

// speaksOf reports whether the server would have named an entry's copy, had it kept one that no change wanted.
// It counts a staged copy as listed, though the stage may come to nothing.
func (inv *inventory) speaksOf(e *ledger.Entry) bool {
	if e.Version > inv.asked.Version() {
		return false
	}
	staged := inv.asked.Staged(e.Table)
	next, _ := staged.Lookup(e.Name)
	return staged == nil || !e.IsRange() && next.ID != e.ID
}

// within returns the part of some ascending ids that a ref stands for.
func within(ids []placement.SegmentID, ref ledger.Ref) []placement.SegmentID {
	from, _ := slices.BinarySearch(ids, ref.ID)
	to, _ := slices.BinarySearch(ids, ref.LastID()+1)
	return ids[from:to]
}
