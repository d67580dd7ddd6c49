package hybrid

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

// NoteWhole returns d, with the setting whole_from of each hybrid table that needs a new one.
//
// Without that setting, routers take a live table to be whole from its earliest start, which a late
// row or a drop would move. The setting keeps the boundary where it was. It rises for dropped rows, as far as
// the history is taken to be whole, and over time of which the live table has nothing left. To go further takes a
// writer's word, which [Check] asks for.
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
		if value := stepOf(before, after, name).wholeFrom(); value != settings[plan.SettingWholeFrom] {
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

// wholeFrom returns what the setting must be after a step.
func (s step) wholeFrom() string {
	text := s.settings[plan.SettingWholeFrom]
	restated := text != s.was[plan.SettingWholeFrom]
	switch {
	case !s.sameLive: // The op that names another table has removed what was said of the last.
		return text
	case s.oldLive.Len() > 0 && s.live.Len() == 0:
		if !restated {
			return "" // It spoke of other rows.
		}
		return text
	case s.oldLive.Len() == 0 || restated && text == "":
		return text
	}

	whole, known := plan.WholeFrom(s.settings)
	guess := plan.LiveStart(s.live)
	if !known {
		whole = s.firstGuess()
	}
	kept, trusted := whole, s.trusted()
	losses := lost(s.oldLive, s.live)
	for _, l := range losses {
		if l.Start < trusted {
			whole = max(whole, min(l.End, trusted))
		}
	}
	// A writer who states it knows how far back the segments go that are being filled.
	if s.startsLater(losses, max(whole, trusted)) && (!restated || len(fillingOf(s.live)) == 0) {
		whole = max(whole, guess)
	}
	// The setting turns older routers away, so it is written only where the guess would mislead.
	if known && whole == kept || !known && whole <= guess && guess <= max(whole, trusted) {
		return text
	}
	if whole < 0 {
		return "-0" + strconv.FormatInt(whole, 10)[1:]
	}
	return fmt.Sprintf("%+d", whole)
}

// startsLater reports whether the live table has given up its oldest rows, all before a time, and has none
// before its new start. The history is then the better half up to that start, however little it has.
func (s step) startsLater(losses []loss, before int64) bool {
	start := plan.LiveStart(s.live)
	if start == placement.NoStart || start == placement.NoEnd || len(losses) == 0 {
		return false
	}
	if slices.ContainsFunc(losses, func(l loss) bool { return l.Start < start && l.End > before }) {
		return false
	}
	return s.isRemade(losses) || start > plan.LiveStart(s.oldLive) && len(fillingOf(s.live)) == 0
}

// IsStated reports whether a hybrid table's whole_from is a writer's word, which vouches for the history
// before that time too. What the store has noted does not, and starts with "+", or "-0" if it is before 1970.
func IsStated(settings placement.Attrs) bool {
	text := settings[plan.SettingWholeFrom]
	return text != "" && text[0] != '+' && !strings.HasPrefix(text, "-0")
}

// firstGuess returns the time from which routers took the live table to be whole before a step.
func (s step) firstGuess() int64 {
	old, now := plan.LiveStart(s.oldLive), plan.LiveStart(s.live)
	if old != placement.NoStart && old != placement.NoEnd {
		return old
	}
	// No segment had a start. If all were growing, the history was read to its end.
	if end, ended := s.oldHistory.LatestEnd(); ended && old == placement.NoEnd && now < end {
		return end
	}
	return now
}
