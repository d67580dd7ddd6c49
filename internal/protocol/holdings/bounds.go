package holdings

import (
	"slices"

	"github.com/tidemark/tidemark/bounds"
	"github.com/tidemark/tidemark/internal/protocol/varint"
)

// A Load may end with the columns to measure in each of its segments, and a Confirm with what was
// measured in each of its replicas. A message that has none of these is no longer for it.

// AddBounds gives the replica last added by [Message.AddConfirmed] what its server has measured.
func (m *Message) AddBounds(set bounds.Set) {
	if set == "" {
		return
	}
	if m.Bounds == nil {
		m.Bounds = map[uint64]bounds.Set{}
	}
	m.Bounds[m.IDs[len(m.IDs)-1]] = set
}

func (m *Message) asksForBounds() bool {
	return m.Kind == Load && slices.ContainsFunc(m.Segments, func(s Segment) bool { return s.Measure != "" })
}

func (m *Message) appendBounds(dst []byte) []byte {
	if m.asksForBounds() {
		for i := range m.Segments {
			dst = varint.AppendText(dst, m.Segments[i].Measure)
		}
	}
	if m.Kind == Confirm && m.Bounds != nil {
		for _, id := range m.IDs {
			dst = varint.AppendText(dst, string(m.Bounds[id]))
		}
	}
	return dst
}

func (m *Message) readBounds(c *varint.Cursor) {
	if m.Kind == Load && c.Len() > 0 {
		for i := range m.Segments {
			m.Segments[i].Measure = c.Text()
		}
	}
	if m.Kind == Confirm && c.Len() > 0 {
		m.Bounds = map[uint64]bounds.Set{}
		for _, id := range m.IDs {
			// Bounds that this build cannot read are as good as none.
			if set := bounds.Set(c.Text()); set != "" && set.Valid() {
				m.Bounds[id] = set
			}
		}
	}
}
