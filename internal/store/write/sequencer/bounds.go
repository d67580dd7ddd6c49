package sequencer

// 31564537 accepted segments whose bounds are of another column than their table's. A query skips such a segment, so no
// server can object. That release may have led the term before, so each term looks for them.

import (
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/internal/store/ops"
	"github.com/tidemark/tidemark/placement"
)

const (
	// unboundLimit is the most segments in one version, since writers wait behind it.
	unboundLimit = 1024
	unboundPause = 50 * time.Millisecond
)

func (t *term) dropMisreadBounds(start *placement.Snapshot) {
	for table := range start.Tables() {
		var names []string
		for s := range ops.Unbounded(table, table.All()) {
			names = append(names, s.Name)
		}
		for some := range slices.Chunk(names, unboundLimit) {
			build := func(tip *placement.Snapshot) *placement.Delta { return unbound(tip.Table(table.Name()), some) }
			for t.Observe(t.ctx, build) != nil { // As it does until the term is open.
				if !backoff.Sleep(t.ctx, unboundPause) {
					return
				}
			}
			t.cfg.Logger.Warn("segments had bounds of another column than their table's, and now have none: sync them again", "table", table.Name(), "segments", len(some), "first", some[0])
		}
	}
}

// unbound judges the named segments again, since a writer may have mended them.
func unbound(table *placement.Table, names []string) *placement.Delta {
	var listed []placement.Segment
	for _, name := range names {
		if s, found := table.Lookup(name); found {
			listed = append(listed, s)
		}
	}
	put := slices.Collect(ops.Unbounded(table, slices.Values(listed)))
	if len(put) == 0 {
		return nil
	}
	return &placement.Delta{Tables: []placement.TableDelta{{Name: table.Name(), Put: put}}}
}
