package roster

import (
	"github.com/tidemark/tidemark/internal/protocol/holdings"
	"github.com/tidemark/tidemark/placement"
)

// pin keeps a replica from being released or unloaded while tickets want it.
type pin struct {
	id        placement.SegmentID
	next      *pin    // The one that its ticket made after it for this server, if any.
	sole      *waiter // The only one that has ever claimed it, or nil.
	tickets   int32   // Once this is 0 the pin is out of the server's map, for good.
	confirmed bool
	listed    bool // Known to be; false may also mean not known.
	refused   bool // The server has said that waiting for it will not help.
	holdings.Report
	chase *chase // Nil unless the segment is growing.
}

// pinSet is one server's pins.
type pinSet struct {
	pins    map[placement.SegmentID]*pin
	nextPin *pin // See pinOf.
}

// pinOf returns the replica's pin, or nil.
//
// A change's replicas are confirmed, judged and applied in the order in which they
// were pinned, so the pin after the last one found is tried first. The map of a large
// change misses the cache at every look-up, and other changes wait meanwhile.
func (s *pinSet) pinOf(id placement.SegmentID) *pin {
	p := s.nextPin
	if p == nil || p.id != id || p.tickets == 0 {
		p = s.pins[id]
	}
	if p != nil {
		s.nextPin = p.next
	}
	return p
}

// pinAll adds a waiter's claim to each of its loads, and returns their pins in order.
func (s *pinSet) pinAll(w *waiter) []*pin {
	loads := w.loads
	if s.pins == nil {
		s.pins = make(map[placement.SegmentID]*pin, len(loads))
	}
	// New pins lie side by side, so that going through them reads memory in order.
	fresh, pins := make([]pin, len(loads)), make([]*pin, len(loads))
	var last *pin
	for i, l := range loads {
		p := s.pins[l.Segment.ID]
		if p == nil {
			p = &fresh[i]
			p.id, p.sole = l.Segment.ID, w
			s.pins[p.id] = p
			if last != nil {
				last.next = p
			}
			last = p
		} else {
			p.sole = nil
		}
		p.tickets++
		p.refused = false // It answers this order afresh.
		pins[i] = p
	}
	return pins
}

// unpin drops one ticket's claim, and reports whether it was the last.
func (s *pinSet) unpin(p *pin) bool {
	p.tickets--
	if p.tickets > 0 {
		return false
	}
	delete(s.pins, p.id)
	if len(s.pins) == 0 {
		// A map never shrinks, and an import makes it large.
		s.pins = nil
		s.nextPin = nil
	}
	return true
}
