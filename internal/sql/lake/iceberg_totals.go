package lake

// Avro does not show that a manifest list was cut between two blocks. Only its snapshot's summary does, by counting more files.
// But each commit only adds to its parent's totals, so one writer's miscount stays in every later summary of a sound table.

import (
	"context"
	"fmt"
	"maps"
	"strconv"
)

// checkTotals refuses a snapshot that lacks more of the files which it counts than its parent did.
func (l *icebergLog) checkTotals(ctx context.Context, s icebergSnapshot, manifests map[string][]*icebergEntry) error {
	lacking := s.shortfall(manifests)
	if lacking <= 0 {
		return nil
	}
	cut := fmt.Errorf("%q may be cut short: its snapshot's summary counts %d more files than it leads to; if the list is whole, the table's next commit will show that", s.List, lacking)
	if s.Parent == nil {
		return cut
	}
	parent, err := l.metadata.snapshot(*s.Parent)
	if err != nil { // It has expired.
		return cut
	}
	known := maps.Clone(manifests)
	maps.Copy(known, l.manifests)
	before, err := l.readManifests(ctx, parent.List, known)
	if err != nil {
		return fmt.Errorf("%w; its parent cannot be read: %s", cut, err.Error()) // That is no sign that this commit is changing.
	}
	if lacking > parent.shortfall(before) {
		return cut
	}
	return nil
}

// shortfall is how many more files the summary counts than the manifests have.
// Data files are compared together with deletes, since DuckDB has counted both as data.
func (s icebergSnapshot) shortfall(manifests map[string][]*icebergEntry) int {
	statedData, _ := strconv.Atoi(s.Summary["total-data-files"]) // Each is optional.
	statedDeletes, _ := strconv.Atoi(s.Summary["total-delete-files"])
	var files, deletes int
	for _, entries := range manifests {
		files += len(entries)
		if len(entries) > 0 && entries[0].delete != nil { // A manifest has only one kind.
			deletes += len(entries)
		}
	}
	return max(statedData+statedDeletes-files, statedDeletes-deletes)
}
