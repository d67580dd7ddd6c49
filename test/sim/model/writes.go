package model

import (
	"math"
	"slices"
	"time"
)

// Intent is what a write is meant to do to the rows that queries read. A move or a compaction means nothing.
type Intent struct {
	Brings, Deletes []*Row
	// Discards is data that the writer gives up on its own word that the rows are elsewhere.
	Discards []*Data
	// Doubles is data that it adds whose rows are elsewhere too, so that to undo the write is to discard it.
	Doubles []*Data
}

// Outcome is what a writer has been told.
type Outcome uint8

// The outcomes of a write.
const (
	Unknown Outcome = iota // It may take effect, once, at any time.
	Refused                // It never takes effect.
	Partly                 // It is over, and each row may or may not have been left alone.
	Done
)

// Write is a change, an import or a revert, with all its repeats.
type Write struct {
	Name string
	Intent
	Outcome Outcome
	// It takes effect in one version that is above After, and at most By.
	After, By uint64
	// Sent is the time of the first attempt, and Heard that of the first acknowledgement.
	Sent, Heard time.Time
	// Versions are those that a change was acknowledged with, each once.
	Versions []uint64
	// Denied is set if a repeat of an acknowledged change was told that it had never been made.
	Denied bool
}

// Begin records a write that is about to be sent.
func (m *Model) Begin(name string, intent Intent) *Write {
	m.mu.Lock()
	defer m.mu.Unlock()
	w := &Write{Name: name, Intent: intent, After: m.head, By: math.MaxUint64, Sent: time.Now()}
	m.record.Writes = append(m.record.Writes, w)
	return w
}

// Committed records that a change was acknowledged as exactly this version.
func (m *Model) Committed(w *Write, version uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if !slices.Contains(w.Versions, version) {
		w.Versions = append(w.Versions, version)
	}
	w.After = w.Versions[0] - 1
	m.end(w, Done, version)
}

// Ended records that an import or a revert was over by a version.
func (m *Model) Ended(w *Write, outcome Outcome, version uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.end(w, outcome, version)
}

func (m *Model) end(w *Write, outcome Outcome, version uint64) {
	m.notef("%s: version %d", w.Name, version)
	m.head = max(m.head, version)
	if w.Outcome == Unknown {
		w.Outcome, w.By, w.Heard = outcome, version, time.Now()
	}
}

// Failed records an error. If it is final, no attempt so far has taken effect or will.
func (m *Model) Failed(w *Write, err error, final bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.notef("%s: failed (final: %t): %v", w.Name, final, err)
	w.Denied = w.Denied || final && len(w.Versions) > 0
	if final && w.Outcome == Unknown {
		w.Outcome = Refused
	}
}

// Undoing returns all that a revert of some versions may mean.
func (m *Model) Undoing(from, to uint64) (undo Intent) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, w := range m.record.Writes {
		if w.Outcome != Refused && w.After < to && w.By >= from {
			undo.Brings = append(undo.Brings, w.Deletes...)
			undo.Deletes = append(undo.Deletes, w.Brings...)
			undo.Discards = append(undo.Discards, w.Doubles...)
		}
	}
	once := func(rows []*Row) []*Row {
		slices.SortFunc(rows, func(a, b *Row) int { return a.N - b.N })
		return slices.Compact(rows)
	}
	return Intent{Brings: once(undo.Brings), Deletes: once(undo.Deletes), Discards: undo.Discards}
}
