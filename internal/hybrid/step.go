package hybrid

import (
	"maps"
	"slices"
	"time"

	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

// step is a hybrid table and its halves, before a change and as its writer leaves them.
type step struct {
	was, settings       placement.Attrs
	oldHistory, history *placement.Table
	oldLive, live       *placement.Table
	// sameLive is set if the hybrid table has one live table throughout.
	sameLive bool
}

func stepOf(before, after *placement.Snapshot, name string) step {
	was, settings := before.Table(name).Settings(), after.Table(name).Settings()
	history, live, isHybrid := plan.HalvesOf(settings)
	return step{
		was: was, settings: settings,
		oldHistory: before.Table(history), history: after.Table(history),
		oldLive: before.Table(live), live: after.Table(live),
		sameLive: isHybrid && live == was[plan.SettingLiveTable],
	}
}

// isRemade reports whether the live table has given up rows, and kept none of its segments.
func (s step) isRemade(losses []loss) bool {
	return slices.ContainsFunc(losses, func(l loss) bool { return !l.handedOn }) && s.replacesAll()
}

// replacesAll reports whether the live table has segments, and none of those that it had.
func (s step) replacesAll() bool {
	gone, _ := exchange(s.oldLive, s.live)
	return s.live.Len() > 0 && gone.len() == s.oldLive.Len()
}

// isFirstCommit reports whether a stream that had only growing segments goes on in others, and has sealed some rows.
func (s step) isFirstCommit() bool {
	return s.oldLive.AllGrowing() && s.live.HasGrowing() && !s.live.AllGrowing()
}

func (s step) isFixed() bool { return s.settings[plan.SettingBoundary] != "" }

// trusted returns the time before which the history is taken to be whole.
func (s step) trusted() int64 {
	if s.isFixed() {
		return s.boundaryUnder(s.settings)
	}
	lagged, err := plan.LaggedEnd(s.settings, s.history)
	if err != nil {
		return placement.NoStart
	}
	return lagged
}

// noted returns the hybrid table's settings as [NoteWhole] will leave them.
func (s step) noted() placement.Attrs {
	settings := placement.Attrs{}
	maps.Copy(settings, s.settings)
	settings[plan.SettingWholeFrom] = s.wholeFrom()
	return settings
}

// boundaryUnder is NoStart if queries on the table are refused, and so hide nothing.
func (s step) boundaryUnder(settings placement.Attrs) int64 {
	boundary, err := plan.Boundary(settings, s.history, s.live)
	if err != nil {
		return placement.NoStart
	}
	return boundary
}

// Boundary returns the boundary that a hybrid table will have once a step between two snapshots
// has been through [NoteWhole]. It is NoStart if queries on the table are refused.
func Boundary(before, after *placement.Snapshot, name string) int64 {
	s := stepOf(before, after, name)
	return s.boundaryUnder(s.noted())
}

// Date spells a time for a refusal, as settings take it.
func Date(millis int64) string { return time.UnixMilli(millis).UTC().Format(time.RFC3339Nano) }

// Lags reports whether a hybrid table with these settings leaves the history's last rows to its live table.
func Lags(settings placement.Attrs) bool {
	lag, err := time.ParseDuration(settings[plan.SettingBoundaryLag])
	return settings[plan.SettingBoundary] == "" && (err != nil || lag > 0)
}
