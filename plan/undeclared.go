package plan

import (
	"cmp"
	"fmt"
	"time"

	"github.com/tidemark/tidemark/placement"
)

// UndeclaredSettings are those from which earlier releases worked a boundary out. The last is the history's.
var UndeclaredSettings = [...]string{"boundary_lag", "whole_from", "end_slack"}

// undeclaredBoundary returns the boundary of a table that an earlier release joined, as that release's routers
// have it. The end of an upgrade stores the result, and so does the restore of an old backup.
//
// It is the history's latest end less a lag, or the time from which the live table is taken to be whole if that is later.
func undeclaredBoundary(settings placement.Attrs, history, live *placement.Table) (int64, error) {
	if history.Len() == 0 {
		return placement.NoStart, nil
	}
	end, found := history.LatestEnd()
	if !found {
		return 0, fmt.Errorf("no segment of table %q has an end, so a cover op must set the boundary", history.Name())
	}
	lag, badLag := time.ParseDuration(cmp.Or(settings["boundary_lag"], "24h"))
	slack, badSlack := time.ParseDuration(cmp.Or(history.Settings()["end_slack"], "0"))
	if err := cmp.Or(badLag, badSlack); err != nil {
		return 0, err
	}
	back := lag.Milliseconds() + slack.Milliseconds()
	whole := liveStart(live)
	if text := settings["whole_from"]; text != "" && live.Len() > 0 {
		var err error
		if whole, err = ParseTime(text); err != nil {
			return 0, err
		}
	}
	return max(max(end, placement.NoStart+back)-back, min(whole, end)), nil
}

func liveStart(live *placement.Table) int64 {
	if live.AllGrowing() {
		return placement.NoEnd
	}
	if start, found := live.EarliestStart(); found {
		return start
	}
	return placement.NoStart
}
