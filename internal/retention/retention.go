// Package retention says which segments are old enough to drop. The balancer chooses
// its drops by it, and the store checks them.
package retention

import (
	"time"

	"github.com/tidemark/tidemark/internal/hybrid"
	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

// Earliest is 1980 in epoch milliseconds. A time in seconds, hours or days, or
// written as yyyyMMddHHmm, reads as earlier than that.
const Earliest int64 = 315_532_800_000

// EndedBy reports whether s is known to end by the cutoff.
func EndedBy(s *placement.Segment, cutoff int64) bool { return Earliest < s.End && s.End <= cutoff }

// IsExempt reports whether a table is the live half of a hybrid one, or a side table, and so may have the only copy of a late row.
// Only an earlier release can have given a live half a period.
func IsExempt(snapshot *placement.Snapshot, table string) bool {
	return len(snapshot.TablesSetTo(plan.SettingLiveTable, table)) > 0 || snapshot.Table(table).Settings()[hybrid.SettingAsideOf] != ""
}

// Cutoff runs a period back from a table's newest data, and not from the clock. Data
// that is dated after now does not count.
func Cutoff(t *placement.Table, period time.Duration, now time.Time) int64 {
	return newestTime(t, now.UnixMilli()) - period.Milliseconds()
}

// newestTime returns the latest start or end in a table that is not after now,
// or else Earliest. It searches back from now, so it reads only recent segments.
func newestTime(t *placement.Table, now int64) int64 {
	newest := Earliest
	for window := time.Hour.Milliseconds(); ; window *= 2 {
		from := max(Earliest, now-window)
		for s := range t.Select(placement.Filter{Start: from, End: now + 1}) {
			if s.End <= now {
				newest = max(newest, s.End)
			} else {
				newest = max(newest, s.Start)
			}
		}
		if newest >= from {
			return newest
		}
	}
}
