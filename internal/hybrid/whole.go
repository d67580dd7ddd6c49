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
	if !ended {
		end = placement.NoStart
	}
	recorded, known := plan.WholeFrom(was)
	boundary, err := plan.Boundary(was, before.Table(historyName), oldLive)
	if td == nil || err != nil || oldLive.Len() == 0 {
		return stated
	}
	if live.Len() == 0 {
		return "" // The rows that it spoke of have all gone.
	}

	oldGuess, guess := plan.LiveStart(oldLive), plan.LiveStart(live)
	whole := recorded
	switch {
	case known:
	case oldGuess == placement.NoEnd:
		whole = end // Past that it makes no difference, and a later history must get its lag.
	default:
		whole = oldGuess
	}
	// The store's checks have not seen this setting, so it takes the boundary past no sealed live
	// segment. A row that is dropped from among those is one that the writer wants gone.
	furthest, lastLost := max(boundary, guess), int64(placement.NoStart)
	for _, s := range lost(oldLive, live) {
		if !isFilling(&s) && s.Start < furthest {
			lastLost = max(lastLost, s.End)
		}
	}
	whole = max(whole, min(lastLost, furthest))
	if guess > oldGuess && !live.HasGrowing() { // Nothing that is left goes back further.
		whole = max(whole, guess)
	}

	// Once the sealed segments that reached back have gone, the guess overlooks the growing ones.
	overlooks := live.HasGrowing() && whole < min(guess, end) && min(guess, end) > max(boundary, oldGuess)
	if known && whole == recorded || !known && whole <= guess && !overlooks {
		return stated
	}
	return strconv.FormatInt(whole, 10)
}
