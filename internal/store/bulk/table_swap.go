package bulk

import (
	"slices"

	"github.com/tidemark/tidemark/internal/store/log/history"
	"github.com/tidemark/tidemark/internal/store/refusal"
	"github.com/tidemark/tidemark/placement"
)

// tableSwap sums up data that is reverted together. The sequencer judges each table alone, and to it a
// table that only loses data has plain drops. But those rows may go back to another, as to a hybrid table's live half.
type tableSwap struct {
	loses  []string // The tables that drop a registered server's copy.
	gets   []string // The tables that get data back.
	onWord *history.Ref
}

// add takes steps in order of table.
func (w *tableSwap) add(step undoing) {
	note := func(tables []string) []string {
		if n := len(tables); n > 0 && tables[n-1] == step.ref.Table {
			return tables
		}
		return append(tables, step.ref.Table)
	}
	switch {
	case step.op.moves:
	case step.growth < 0 && step.hasCopy:
		w.loses = note(w.loses)
	case step.growth >= 0:
		w.gets = note(w.gets)
		if step.onWord && w.onWord == nil {
			w.onWord = new(step.ref)
		}
	}
}

// check refuses to give up one table's copies for an external server's word in another.
func (w *tableSwap) check() error {
	if w.onWord == nil {
		return nil
	}
	for _, table := range w.loses {
		if _, gets := slices.BinarySearch(w.gets, table); !gets {
			return refusal.New(refusal.NeedsForce, "segment %q of table %q would replace confirmed copies in table %q, and no server has confirmed it; set force if that is meant",
				w.onWord.Name, w.onWord.Table, table)
		}
	}
	return nil
}

func (u *undoer) isRegistered(name string) bool {
	server, exists := u.head.ServerByName(name)
	return exists && !server.External
}

func (u *undoer) listsRegistered(s *placement.Segment) bool {
	registered := func(id placement.ServerID) bool {
		server, exists := u.head.Server(id)
		return exists && !server.External
	}
	return slices.ContainsFunc(s.Online, registered) || slices.ContainsFunc(s.Offline, registered)
}
