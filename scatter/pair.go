package scatter

import (
	"slices"

	"github.com/tidemark/tidemark/internal/query/choice"
	"github.com/tidemark/tidemark/placement"
)

// A learnt cost mixes the times of unlike servers, and pieces of one size confirm whatever it says. So cutting is
// checked by a pair: two requests of unlike sizes, of one query and on one server. One of them is the probe. Where
// pieces are too small for that and must wait anyway, it is a double, which is two pieces in one request:
//
//	segments take the time   ▓▓▓▓▓▓▓    requests take the time   ▓▓▓
//	                         ▓▓▓ ▓▓▓                             ▓▓▓ ▓▓▓

// double is the two pieces that could be sent as one.
type double struct {
	first int // the second is the next call
	ids   []placement.SegmentID
}

// offerDouble is told that ids have been cut into three pieces or more, from call first on.
func (r *Run[R]) offerDouble(first int, ids []placement.SegmentID) {
	one, other := len(r.tree.calls[first].ids), len(r.tree.calls[first+1].ids)
	if r.double.ids == nil && r.prices.cost.Unwitnessed(one) {
		r.double = double{first, slices.Clip(ids[:one+other])}
	}
}

// sendDouble follows a query's first release. If every piece can start at once, a double would only delay the answer.
func (r *Run[R]) sendDouble() {
	if r.double.ids == nil {
		return
	}
	first, second := &r.tree.calls[r.double.first], &r.tree.calls[r.double.first+1]
	waits := len(r.held) > 0 || 2*r.prices.outlook(first.server).Wait > r.prices.cost.Of(float32(len(first.ids)))
	if !waits || first.state != queued || !second.state.pending() {
		return
	}
	first.ids = r.double.ids
	second.state = dropped
	r.tree.open--
	r.unpaired = append(r.unpaired, r.double.first)
	r.held = slices.DeleteFunc(r.held, func(i int) bool { return i == r.double.first+1 })
	r.release(r.planned) // The second has left room for another.
}

// comparePairs follows a reply from a server, which may complete the pair of a probe or a double.
func (r *Run[R]) comparePairs(server placement.ServerID) {
	r.unpaired = slices.DeleteFunc(r.unpaired, func(i int) bool {
		c := &r.tree.calls[i]
		return c.server == server && c.took > 0 && r.compare(c)
	})
}

// compare reports whether it found an answered request to pair with one.
func (r *Run[R]) compare(one *call[R]) bool {
	for i := range r.tree.calls {
		other := &r.tree.calls[i]
		small, large := one.timed(), other.timed()
		if small.Segments > large.Segments {
			small, large = large, small
		}
		if other.server == one.server && other.took > 0 && large.Segments >= 2*small.Segments {
			r.table.Compare(r.query.Kind, small, large)
			return true
		}
	}
	return false
}

func (c *call[R]) timed() choice.Timed { return choice.Timed{Segments: len(c.ids), Took: c.took} }
