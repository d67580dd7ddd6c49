package steps

import (
	"fmt"
	"regexp"
	"slices"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/protocol/logentry"
	"github.com/tidemark/tidemark/internal/store/log/history"
	"github.com/tidemark/tidemark/internal/store/write/premise"
	"github.com/tidemark/tidemark/placement"
)

var importsStep = step{check: baselessImporters, migrate: startDataRecord}

// startDataRecord says that any table's data may have changed up to now. A restore needs that
// too: its backup's record lacks what a router has seen since, and what the restore has lost.
func startDataRecord(m *Migration) {
	start := m.Version
	if m.Head.Version() == 0 && !m.Restoring {
		start = 0 // A new store has no past.
	}
	fact := premise.DataUnknownBefore(start)
	m.SetFact(fact.Key, fact.Value)
}

// baselessImport matches the names that the previous release gave its imports.
var baselessImport = regexp.MustCompile(`^import-\w+-\d+-$`)

// baselessImporters lists the writers that the log shows to have changed stored segments by such an import.
func baselessImporters(s State) (unready []client.Unready) {
	entries, _ := s.History.All()
	listed := map[string]bool{}
	for _, e := range slices.Backward(entries) {
		meta, _ := history.DecodeMeta(e.Meta) // An unreadable account names no writer.
		if listed[meta.Writer] || !baselessImport.MatchString(meta.Token) || !overwrites(e, meta) {
			continue
		}
		listed[meta.Writer] = true
		unready = append(unready, client.Unready{Kind: "writer", Name: meta.Writer, Acceptable: true,
			Why: fmt.Sprintf("it imported over stored segments in version %d: have it give --base, unless its file is a new export", e.Version)})
	}
	return unready
}

// overwrites reports whether a version changed or dropped a segment. It takes an unreadable one to have.
func overwrites(e logentry.Entry, meta history.Meta) bool {
	if e.Switches == nil && len(meta.Undo) == 0 {
		return false
	}
	step, err := history.Scan(e)
	if err != nil {
		return true
	}
	for range step.Overwritten() {
		return true
	}
	return slices.ContainsFunc(step.Switches, func(w placement.Switch) bool { return w.Before.Len() > 0 })
}
