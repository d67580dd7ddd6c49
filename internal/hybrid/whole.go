package hybrid

import (
	"maps"
	"slices"
	"strconv"

	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

// NoteWhole returns d, with the setting whole_from of each hybrid table that needs a new one.
//
// Without that setting, routers take a live table to be whole from its earliest start. A late row
// makes that too early, and so does a drop that leaves other partitions' older segments behind.
// It leaves d as it is if that cannot be applied.
func NoteWhole(before *placement.Snapshot, d *placement.Delta) *placement.Delta {
	var hybrids []string
	for i := range d.Tables {
		td := &d.Tables[i]
		if before.Table(td.Name).Settings()[plan.SettingWholeFrom] != "" && td.Settings != nil {
			hybrids = append(hybrids, td.Name)
		}
		if live := before.TablesSetTo(plan.SettingLiveTable, td.Name); len(live) > 0 && mayShift(before.Table(td.Name), td) {
			hybrids = append(hybrids, live...)
		}
	}
	if len(hybrids) == 0 {
		return d
	}
	noted := *d
	noted.Tables = slices.Clone(d.Tables)
	trial := noted
	after, err := before.Seal(&trial)
	if err != nil {
		return d
	}
	for _, name := range slices.Compact(slices.Sorted(slices.Values(hybrids))) {
		settings := after.Table(name).Settings()
		if value := wholeFrom(before, after, d, name); value != settings[plan.SettingWholeFrom] {
			settings = maps.Clone(settings)
			settings[plan.SettingWholeFrom] = value
			maps.DeleteFunc(settings, func(_, value string) bool { return value == "" })
			if deltaOf(&noted, name) == nil {
				noted.Tables = append(noted.Tables, placement.TableDelta{Name: name})
			}
			deltaOf(&noted, name).Settings = settings
		}
	}
	return &noted
}

func deltaOf(d *placement.Delta, table string) *placement.TableDelta {
	if i := slices.IndexFunc(d.Tables, func(td placement.TableDelta) bool { return td.Name == table }); i >= 0 {
		return &d.Tables[i]
	}
	return nil
}

// mayShift reports whether a delta does more to a live table than to move replicas.
func mayShift(live *placement.Table, td *placement.TableDelta) bool {
	return td.Drop || td.Take || len(td.Remove) > 0 || slices.ContainsFunc(td.Put, func(s placement.Segment) bool {
		was, existed := live.Lookup(s.Name)
		return !existed || was.Start != s.Start || was.End != s.End || was.Growing != s.Growing
	})
}

// wholeFrom returns what the setting of a hybrid table must be after d.
func wholeFrom(before, after *placement.Snapshot, d *placement.Delta, hybrid string) string {
	was, settings := before.Table(hybrid).Settings(), after.Table(hybrid).Settings()
	stated := settings[plan.SettingWholeFrom]
	if stated != was[plan.SettingWholeFrom] {
		return stated // The writer knows better.
	}
	historyName, liveName, isHybrid := plan.HalvesOf(settings)
	td := deltaOf(d, liveName)
	if !isHybrid || liveName != was[plan.SettingLiveTable] || td != nil && td.Drop {
		return "" // It spoke of other rows.
	}
	oldLive, live := before.Table(liveName), after.Table(liveName)
	end, ended := after.Table(historyName).LatestEnd()
	if td == nil || !ended || oldLive.Len() == 0 {
		return stated
	}

	// Past the history's end it makes no difference, and a later history must get its lag.
	recorded, known := plan.WholeFrom(was)
	oldGuess, guess := plan.LiveStart(oldLive), plan.LiveStart(live)
	whole := recorded
	if !known {
		whole = oldGuess
		if oldGuess == placement.NoEnd {
			whole = end
		}
	}
	if guess > oldGuess {
		whole = max(whole, min(guess, end))
	}
	whole = max(whole, lostUntil(before, d, hybrid, end))
	if known && whole == recorded || !known && whole <= guess {
		return stated
	}
	return strconv.FormatInt(whole, 10)
}

// lostUntil returns the time before which d takes rows from a live table, for its history alone to have.
func lostUntil(before *placement.Snapshot, d *placement.Delta, hybrid string, historyEnd int64) int64 {
	settings := before.Table(hybrid).Settings()
	historyName, liveName, _ := plan.HalvesOf(settings)
	td, live, until := deltaOf(d, liveName), before.Table(liveName), int64(placement.NoStart)
	boundary, err := plan.Boundary(settings, before.Table(historyName), live)
	if err != nil || addsSealed(live, td) { // The new segments replace them.
		return until
	}
	for _, name := range td.Remove {
		switch s, _ := live.Lookup(name); {
		case addsSealed(before.Table(historyName), deltaOf(d, historyName)):
			until = max(until, min(s.End, historyEnd)) // It is committed straight into the history.
		case !s.Growing:
			until = max(until, min(s.End, boundary)) // Later rows are ones that the writer wants gone.
		}
	}
	return until
}

func addsSealed(t *placement.Table, td *placement.TableDelta) bool {
	return td != nil && slices.ContainsFunc(td.Put, func(s placement.Segment) bool {
		was, existed := t.Lookup(s.Name)
		return !s.Growing && (!existed || was.ID != s.ID)
	})
}
