package hub

import (
	"errors"
	"slices"

	"github.com/tidemark/tidemark/internal/build"
	"github.com/tidemark/tidemark/internal/protocol/feedwire"
	"github.com/tidemark/tidemark/internal/store/log/history"
	"github.com/tidemark/tidemark/internal/store/upgrade"
)

// Advance releases the source's newest versions to the followers. It returns how
// many versions that was, and how many followers are to be sent them.
func (h *Hub) Advance() (versions uint64, subscribers int) {
	position, snapshot := h.servable()
	if snapshot == nil || h.loaded && position == h.served {
		return 0, 0
	}
	versions = position.Version - min(h.served.Version, position.Version)
	if h.loaded && versions > 0 {
		h.noteRelease(h.served, position)
	} else {
		h.batches = batches{} // The history has been replaced.
	}
	h.served = position
	h.snapshot = snapshot
	h.loaded = true
	for _, s := range slices.Backward(h.sessions) { // Leave moves only the later ones.
		h.dismissIfEarlier(s)
	}
	for _, s := range h.sessions {
		if s.subscribed {
			subscribers++
			s.woken = true
			s.conn.Wake()
		}
	}
	h.unreached = subscribers - subscribers/10
	return versions, subscribers
}

// Released reports whether Next has been called for most subscribers since the last Advance. The others' sockets may be full.
func (h *Hub) Released() bool { return h.unreached <= 0 }

// dismissIfEarlier ends a session that must not be sent the served version, as its build could misread that.
func (h *Hub) dismissIfEarlier(s *Session) {
	if s.hello.Format < build.Format && h.loaded && upgrade.Finished(h.snapshot) {
		h.Leave(s)
	}
}

// nextEntries returns the next batch for a follower that is sent every delta.
func (h *Hub) nextEntries(s *Session) feedwire.Message {
	switch b, gone := h.advanceCursor(s); {
	case gone != nil:
		return gone
	case b == nil:
		return nil
	case b.release:
		return b.packed()
	default:
		return b.entries
	}
}

// advanceCursor moves a subscription over the next batch, or ends it if the log
// cannot continue it. Both results are nil if there is nothing new.
func (h *Hub) advanceCursor(s *Session) (*batch, *feedwire.Gone) {
	if !s.subscribed || !h.loaded || s.cursor == h.served || s.cursor.Version > h.served.Version {
		return nil, nil
	}
	b, err := h.batchAfter(s.cursor)
	if diverged := errors.Is(err, history.ErrDiverged); diverged || errors.Is(err, history.ErrTrimmed) {
		s.subscribed = false
		return nil, &feedwire.Gone{After: s.cursor, Diverged: diverged}
	}
	if b != nil {
		s.cursor = b.entries.List[len(b.entries.List)-1].Position()
	}
	return b, nil
}
