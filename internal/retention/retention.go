// Package retention says which segments are old enough to drop. The balancer chooses
// its drops by it, and the store checks them against a hybrid table's other half.
package retention

import (
	"time"

	"github.com/tidemark/tidemark/internal/hybrid"
	"github.com/tidemark/tidemark/internal/store/servers/copies"
	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

// Earliest is 1980 in epoch milliseconds. A time in seconds, hours or days, or
// written as yyyyMMddHHmm, reads as earlier than that.
const Earliest int64 = 315_532_800_000

// EndedBy reports whether s is known to end by the cutoff.
func EndedBy(s *placement.Segment, cutoff int64) bool { return Earliest < s.End && s.End <= cutoff }

// AwaitsHistory reports whether s is in the live half of a hybrid table whose history
// has not taken over its rows, on the servers of fleet.
func AwaitsHistory(snapshot *placement.Snapshot, fleet copies.Fleet, table string, s *placement.Segment, now time.Time) bool {
	for _, name := range snapshot.TablesSetTo(plan.SettingLiveTable, table) {
		history := snapshot.Table(snapshot.Table(name).Settings()[plan.SettingHistoryTable])
		boundary, err := plan.Boundary(snapshot, name)
		if err != nil || s.End > boundary {
			return true
		}
		// A period that the history skipped may yet be built from these rows, unless
		// the history would not keep it either.
		if !hasTakenOver(fleet, history, s) && !isPastRetention(history, s, now) {
			return true
		}
	}
	return false
}

// hasTakenOver reports whether a history has segments of a live segment's time, all in copies that may stand in for it.
func hasTakenOver(fleet copies.Fleet, history *placement.Table, s *placement.Segment) (found bool) {
	for successor := range history.Select(placement.Filter{Start: s.Start, End: s.End}) {
		if successor.Growing {
			continue
		}
		if !standsIn(fleet, &successor, s) {
			return false
		}
		found = found || hybrid.ShowsItsTime(history, &successor)
	}
	return found
}

// standsIn reports whether routers can read a successor, and giving s up for it loses nothing.
func standsIn(fleet copies.Fleet, successor, s *placement.Segment) bool {
	trade, was, is := copies.Trade{Before: fleet, After: fleet}, copies.Of(s), copies.Of(successor)
	return fleet.AnyUsable(successor.Online) && trade.Loss(was, is)|trade.Dropping(was).Loss(is) == 0
}

func isPastRetention(t *placement.Table, s *placement.Segment, now time.Time) bool {
	targets, _ := plan.ReadTargets(t.Settings()) // With an error there are none.
	return targets.Retention > 0 && EndedBy(s, Cutoff(t, targets.Retention, now))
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
