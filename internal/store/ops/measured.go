package ops

import (
	"github.com/tidemark/tidemark/bounds"
	"github.com/tidemark/tidemark/internal/store/upgrade"
	"github.com/tidemark/tidemark/placement"
)

// A segment's bounds come only from servers that read its rows, and stay for as long as its id does.
// No writer can state them. So a segment on external servers, or on engines that measure nothing, has none.
// The roster has those measured that a change leaves without.

// checkBounds refuses the setting while a node may be running that cannot read a version with bounds.
func (o *tableOp) checkBounds(head *placement.Snapshot) error {
	if o.settings[bounds.Setting] == "" {
		return nil
	}
	return upgrade.Require(head, upgrade.Format7, "the setting "+bounds.Setting)
}

// measured returns the bounds that next, the outcome of slot s, has after the change.
func (d *Draft) measured(s *slot, next *placement.Segment, confirmed func(placement.ServerID, placement.SegmentID) bool) bounds.Set {
	if s.table.settings[bounds.Setting] == "" || !upgrade.Has(d.head, upgrade.Format7) {
		return ""
	}
	columns := next.ToMeasure(s.table.settings)
	if columns == "" {
		return next.Bounds
	}
	var reported []bounds.Set
	for _, server := range s.now.Online {
		if !d.needsLoad(s, server) {
			continue
		}
		counts, _ := d.verdict(server, next, confirmed)
		if set := d.report(server, next.ID).Bounds; counts && set.Columns() == columns {
			reported = append(reported, set)
		}
	}
	if len(reported) == 0 {
		return next.Bounds
	}
	return bounds.Hull(reported) // Replicas that differ must each be held.
}
