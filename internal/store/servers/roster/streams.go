package roster

// The store passes on what one server cannot know of streams, and what an operator cannot. It decides nothing by either.

import (
	"cmp"
	"slices"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/protocol/holdings"
	"github.com/tidemark/tidemark/internal/store/upgrade"
)

// sendLoad sends an order, with its terms if it has to do with a stream.
func (r *Roster) sendLoad(ses *session, order holdings.Message, ended []holdings.Stream) {
	ses.link.Send(r.withTerms(order, ended))
}

func (r *Roster) withTerms(order holdings.Message, ended []holdings.Stream) holdings.Message {
	if ended != nil || slices.ContainsFunc(order.Segments, func(s holdings.Segment) bool { return s.Growing }) {
		order.SetTerms(holdings.StreamTerms{Format: upgrade.Format(r.snapshot), Inherited: upgrade.InheritedStreams(r.snapshot), Ended: ended})
	}
	return order
}

// ended returns the streams whose rows the waiter's sealed segments may have. All its loads are of one change.
func (w *waiter) ended() []holdings.Stream {
	for _, l := range w.loads {
		if l.Ended != nil {
			return l.Ended
		}
	}
	return nil
}

// warningsOf returns what a session's server says of the growing segments that are listed.
func (r *Roster) warningsOf(ses *session) (warnings []client.StreamWarning) {
	for id, text := range ses.warnings {
		if g := r.growing[id]; g != nil {
			warnings = append(warnings, client.StreamWarning{Table: g.table, Segment: g.name, Warning: text})
		}
	}
	slices.SortFunc(warnings, func(a, b client.StreamWarning) int {
		return cmp.Or(cmp.Compare(a.Table, b.Table), cmp.Compare(a.Segment, b.Segment))
	})
	return warnings
}
