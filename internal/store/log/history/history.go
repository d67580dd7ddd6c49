// Package history is a member's memory of the log: the head's snapshot, and
// the entries that led to it, as far back as they are kept.
package history

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tidemark/tidemark/internal/protocol/logentry"
	"github.com/tidemark/tidemark/placement"
)

// The ways in which a position can be missing from a [History].
var (
	ErrTrimmed  = errors.New("the log no longer reaches back to that version")
	ErrAhead    = errors.New("that version is ahead of the head")
	ErrDiverged = errors.New("that version has another hash in this log")
)

// History is safe for any number of readers beside one writer.
//
//	base      entries                  head
//	  o ──▶ [base+1] [base+2] ... ──▶ [head] + its snapshot
//	             ◀── undo ◀── undo ◀──┘
//
// Only the head has a snapshot. Old ones share little with it after an hour of
// changes, so [Rewind] undoes entries instead.
type History struct {
	view atomic.Pointer[view]

	mu       sync.Mutex // Held to replace view, and for the fields below.
	holds    map[uint64]int
	keys     map[Key]uint64 // The version of each kept change that has a key.
	exported uint64         // The latest version that [History.NoteExport] was given.
}

// view is one published state. Elements of entries are never written again.
type view struct {
	base, head logentry.Position
	entries    []logentry.Entry // entries[i] is version base.Version+1+i.
	unknown    uint64           // What this version changed is not known: see recallSwitches.
	bytes      int64
	dropped    int // Bytes of trimmed entries that the array may still refer to.
	snapshot   *placement.Snapshot
	replaced   chan struct{}
}

// New returns a history whose head is snapshot, at the given position.
func New(at logentry.Position, snapshot *placement.Snapshot) *History {
	h := &History{holds: map[uint64]int{}, keys: map[Key]uint64{}}
	h.view.Store(&view{base: at, head: at, snapshot: snapshot, replaced: make(chan struct{})})
	return h
}

// Head returns the latest position and its snapshot.
func (h *History) Head() (logentry.Position, *placement.Snapshot) {
	v := h.view.Load()
	return v.head, v.snapshot
}

// Changed is closed when the head next moves. Call it before reading the head.
func (h *History) Changed() <-chan struct{} { return h.view.Load().replaced }

// Wait returns once the head is at least version.
func (h *History) Wait(ctx context.Context, version uint64) error {
	for v := h.view.Load(); v.head.Version < version; v = h.view.Load() {
		select {
		case <-v.replaced:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}

// Publish appends entries, which must follow the head, and makes snapshot the
// head's.
func (h *History) Publish(entries []logentry.Entry, snapshot *placement.Snapshot) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.extend(*h.view.Load(), entries, snapshot, h.keys)
}

// Reset replaces everything with entries, which follow base and end at snapshot.
func (h *History) Reset(base logentry.Position, entries []logentry.Entry, snapshot *placement.Snapshot) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.extend(view{base: base, head: base, unknown: recallSwitches(entries)}, entries, snapshot, map[Key]uint64{})
}

func (h *History) extend(next view, entries []logentry.Entry, snapshot *placement.Snapshot, keys map[Key]uint64) error {
	for _, e := range entries {
		if !e.Follows(next.head) {
			return fmt.Errorf("%w: version %d does not follow %d", ErrDiverged, e.Version, next.head.Version)
		}
		next.head = e.Position()
		next.bytes += Weight(e)
	}
	if snapshot.Version() != next.head.Version {
		return fmt.Errorf("the snapshot is of version %d, but the log ends at %d", snapshot.Version(), next.head.Version)
	}
	for _, e := range entries {
		if key := keyOf(e); key != NoKey {
			keys[key] = e.Version
		}
	}
	h.keys = keys
	if len(entries) > cap(next.entries)-len(next.entries) {
		next.dropped = 0 // They are left behind in the old array.
	}
	next.entries = append(next.entries, entries...)
	next.snapshot, next.replaced = snapshot, make(chan struct{})
	close(h.view.Swap(&next).replaced)
	return nil
}

// After returns the entries that follow p: at least one unless p is the head,
// and more while they fit in maxBytes. The caller must not change them.
func (h *History) After(p logentry.Position, maxBytes int) ([]logentry.Entry, error) {
	v := h.view.Load()
	entries, err := v.since(p.Version)
	if err != nil {
		return nil, err
	}
	if (len(entries) == 0 && p != v.head) || (len(entries) > 0 && !entries[0].Follows(p)) {
		return nil, ErrDiverged
	}
	for i, e := range entries {
		if maxBytes -= e.Size(); maxBytes < 0 && i > 0 {
			return entries[:i:i], nil
		}
	}
	return entries, nil
}

// Since returns every entry later than version, and the snapshot at their end.
func (h *History) Since(version uint64) ([]logentry.Entry, *placement.Snapshot, error) {
	v := h.view.Load()
	if version < v.unknown {
		return nil, v.snapshot, ErrTrimmed
	}
	entries, err := v.since(version)
	return entries, v.snapshot, err
}

func (v *view) since(version uint64) ([]logentry.Entry, error) {
	switch {
	case version < v.base.Version:
		return nil, ErrTrimmed
	case version > v.head.Version:
		return nil, ErrAhead
	}
	return slices.Clip(v.entries[version-v.base.Version:]), nil
}

// Find returns the kept entry whose change has the given key.
func (h *History) Find(key Key) (logentry.Entry, bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	version, ok := h.keys[key]
	if !ok {
		return logentry.Entry{}, false
	}
	v := h.view.Load()
	return v.entries[version-v.base.Version-1], true
}

// All returns every kept entry, and the snapshot at their end.
func (h *History) All() ([]logentry.Entry, *placement.Snapshot) {
	v := h.view.Load()
	entries, _ := v.since(max(v.base.Version, v.unknown))
	return entries, v.snapshot
}

// TimeOf returns when a version was made, or for one that is trimmed, when the
// oldest kept one was. It is in epoch milliseconds, and 0 if there is no such.
func (h *History) TimeOf(version uint64) int64 {
	v := h.view.Load()
	entries, _ := v.since(max(version, v.base.Version+1) - 1)
	if len(entries) == 0 {
		return 0
	}
	meta, _ := DecodeMeta(entries[0].Meta) // An unreadable account has no time.
	return meta.Time
}
