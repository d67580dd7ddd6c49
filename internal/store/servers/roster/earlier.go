package roster

import (
	"slices"

	"github.com/tidemark/tidemark/internal/protocol/holdings"
)

const cannotGrow = "its server is of an earlier release, which cannot hold a growing segment; upgrade it"

// Send keeps orders for growing segments from a server of an earlier release, and refuses them in its name.
//
// Such a server does not read the mark. It would load the segment as
// a sealed one and confirm it, and after its upgrade nothing would order it again.
func (l *link) Send(m holdings.Message) {
	if m.Kind == holdings.Load && l.peer.Earlier {
		refusal := holdings.Message{Kind: holdings.Refuse, Text: cannotGrow}
		m.Segments = slices.DeleteFunc(slices.Clone(m.Segments), func(s holdings.Segment) bool {
			if s.Growing {
				refusal.IDs = append(refusal.IDs, s.ID)
			}
			return s.Growing
		})
		if len(refusal.IDs) > 0 {
			go l.answer(refusal) // The caller holds the roster's lock.
		}
	}
	l.Conn.Send(m)
}
