package history

import (
	"slices"
	"sync"

	"github.com/tidemark/tidemark/internal/protocol/logentry"
)

const maxDropped = 32 << 20

// Extent says how much of the log a history keeps.
type Extent struct {
	Oldest uint64 // Every later version is kept.
	Head   uint64
	Bytes  int64 // By [Weight].
}

// Weight is what an entry counts toward the log's limit on bytes. Its undo
// record is left out. That of a dropped table takes about the room that the
// table did, and must not push itself out of the log before it can be reverted.
func Weight(e logentry.Entry) int64 { return int64(len(e.Delta)) }

// Extent returns what is kept now.
func (h *History) Extent() Extent {
	v := h.view.Load()
	return Extent{max(v.base.Version, v.unknown), v.head.Version, v.bytes}
}

// Hold keeps every entry later than version that is still kept, until release
// is called. Calling release again does nothing.
func (h *History) Hold(version uint64) (release func()) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.holds[version]++
	return sync.OnceFunc(func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		if h.holds[version]--; h.holds[version] == 0 {
			delete(h.holds, version)
		}
	})
}

// exportStretch is how many times its limit on versions the log keeps after an export.
const exportStretch = 4

// NoteExport keeps the log longer for a while, since the import of that file must read all of
// it from that version on. The limit on bytes still holds, so no reader can fill a member's memory.
func (h *History) NoteExport(version uint64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.exported = max(h.exported, version)
}

// Trim forgets the oldest entries until at most the given numbers of versions
// and bytes remain, or it meets a hold.
func (h *History) Trim(versions uint64, bytes int64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	next := *h.view.Load()
	// Until the log has reached its limit there is nothing to stretch, so a huge limit cannot overflow.
	if h.exported != 0 && versions < next.head.Version && next.head.Version <= h.exported+exportStretch*versions {
		versions *= exportStretch
	}
	limit := next.head.Version
	for held := range h.holds {
		limit = min(limit, held)
	}
	for next.base.Version < limit && (uint64(len(next.entries)) > versions || next.bytes > bytes) {
		e := next.entries[0]
		if key := keyOf(e); h.keys[key] == e.Version {
			delete(h.keys, key)
		}
		next.base, next.entries, next.bytes = e.Position(), next.entries[1:], next.bytes-Weight(e)
		next.dropped += e.Size()
	}
	// Readers may still be in the array, so the dropped entries cannot be
	// cleared, and stay reachable until it is copied. Copying holds up the
	// writer, so it waits until they are worth it.
	if next.dropped > maxDropped {
		next.entries, next.dropped = slices.Clone(next.entries), 0
	}
	h.view.Store(&next)
}
