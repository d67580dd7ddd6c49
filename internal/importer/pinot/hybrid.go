package pinot

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/plan"
)

const (
	// settingStreamStart is on a real-time table none of whose segments has a range, from which a
	// boundary would be found. It is the time from which the table has every row, or unknownStart.
	// On a hybrid table it is the last such time that an import gave to whole_from.
	settingStreamStart = "x_pinot_stream_start"
	unknownStart       = "unknown"
)

// noteConsuming notes when a consuming segment was made. e may be nil.
func (t *table) noteConsuming(name string, e *entry) {
	made := madeBy(name)
	if e != nil && e.made > 0 {
		made = e.made
	}
	if made > 0 {
		t.dated++
		t.consumingSince = max(t.consumingSince, made)
	}
}

// streamStart is the value of [settingStreamStart]. A consuming segment has the rows since it was
// made. It may have earlier ones, and nothing shows that.
func (t *table) streamStart() string {
	switch {
	case t.timed:
		return ""
	case t.dated < t.Segments:
		return unknownStart
	}
	return strconv.FormatInt(t.consumingSince, 10)
}

// pair is the two halves of one of Pinot's tables.
type pair struct {
	name          string
	history, live half
	joined        bool // The store has a hybrid table over them.
	taken         bool // Another table has its name.
}

// half is a table as the import leaves it.
type half struct {
	imported *Table // Nil if it is from an earlier import.
	stored   client.Table
}

func (h half) exists() bool { return h.imported != nil || h.stored.Name != "" }

func (h half) setting(key string) string {
	if h.imported != nil {
		if value, set := h.imported.Settings[key]; set {
			return value
		}
	}
	return h.stored.Settings[key]
}

// pairsOf returns the pairs with a half in the import. stored has the store's tables before it.
func pairsOf(imported []Table, stored map[string]client.Table) (pairs []pair) {
	filled := map[string]*Table{}
	for i, t := range imported {
		if t.Segments > 0 {
			filled[t.Name] = &imported[i]
		}
	}
	find := func(name string) half { return half{filled[name], stored[name]} }
	seen := map[string]bool{}
	for _, t := range imported {
		name := rawName(t.Name)
		p := pair{name: name, history: find(name + "_OFFLINE"), live: find(name + "_REALTIME")}
		if seen[name] || name == t.Name || !p.history.exists() || !p.live.exists() {
			continue
		}
		seen[name] = true
		history, live, _ := plan.HalvesOf(stored[name].Settings)
		p.joined = history == name+"_OFFLINE" && live == name+"_REALTIME"
		p.taken = !p.joined && find(name).exists()
		pairs = append(pairs, p)
	}
	return pairs
}

// CheckHalves refuses halves that are partitioned by different columns. A query's keys go
// to both, and one would be pruned by the values of a column that it knows nothing of.
func CheckHalves(imported []Table, stored map[string]client.Table) error {
	for _, p := range pairsOf(imported, stored) {
		history, live := p.history.setting(SettingColumn), p.live.setting(SettingColumn)
		if !p.taken && history != "" && live != "" && history != live {
			return fmt.Errorf("%s_OFFLINE is partitioned by column %q and %[1]s_REALTIME by %[3]q, so a key would skip rows of one: "+
				"import both with --prune, and choose the column of %[1]s's keys with --partition-column", p.name, history, live)
		}
	}
	return nil
}

// Join returns the ops that make one name cover an imported table's two halves, as
// Pinot's brokers have it, and a note on each pair. A half may be from an earlier
// import: stored has the store's tables before this one.
func Join(imported []Table, stored map[string]client.Table) (ops []client.Op, notes []string) {
	for _, p := range pairsOf(imported, stored) {
		history, live := p.name+"_OFFLINE", p.name+"_REALTIME"
		settings, start := map[string]string{}, p.live.setting(settingStreamStart)
		switch offline := p.history.imported; {
		case p.joined: // Its boundary and lag stay as they were set.
		case p.taken:
			notes = append(notes, fmt.Sprintf("%s and %s are not joined, since there is another table called %s", history, live, p.name))
			continue
		case offline != nil && !offline.timed || start == unknownStart:
			notes = append(notes, fmt.Sprintf("%s and %s are not joined, since the boundary needs the times of both: give --metadata for each", history, live))
			continue
		default:
			settings[plan.SettingHistoryTable], settings[plan.SettingLiveTable] = history, live
			note := fmt.Sprintf("%s covers %s and %s", p.name, history, live)
			if offline != nil && offline.hourly {
				settings[plan.SettingBoundaryLag] = "1h"
			} else {
				note += "; if it is pushed hourly, set boundary_lag=1h"
			}
			notes = append(notes, note)
		}
		if note := p.followStream(stored[p.name].Settings, settings); note != "" {
			notes = append(notes, note)
		}
		if len(settings) > 0 {
			ops = append(ops, client.Op{Op: client.OpTable, Segment: client.Segment{Table: p.name}, Settings: settings})
		}
	}
	return ops, notes
}

// BeforeSegments returns the ops that must precede an import's segments: a hybrid table
// is told that its stream is new before the lag can leave a day to that stream.
func BeforeSegments(imported []Table, stored map[string]client.Table) (ops []client.Op) {
	for _, p := range pairsOf(imported, stored) {
		settings := map[string]string{}
		p.followStream(stored[p.name].Settings, settings)
		if p.joined && settings[plan.SettingWholeFrom] != "" {
			ops = append(ops, client.Op{Op: client.OpTable, Segment: client.Segment{Table: p.name}, Settings: settings})
		}
	}
	return ops
}

// followStream adds to settings what the live half shows of whole_from, and says so. The lag leaves the
// history's last day to the live half, which a new stream lacks. stored has the hybrid table's settings.
func (p pair) followStream(stored, settings map[string]string) (note string) {
	whole, stated := plan.WholeFrom(stored)
	guessed := stated && stored[plan.SettingWholeFrom] == stored[settingStreamStart]
	start := p.live.setting(settingStreamStart)
	began, err := strconv.ParseInt(start, 10, 64)
	switch live := p.live.imported; {
	case err == nil && (!stated || start != stored[settingStreamStart]):
		// What was said of an earlier stream does not show that this one goes back as far.
		if stated && !guessed {
			began = max(began, whole)
		}
		settings[settingStreamStart], settings[plan.SettingWholeFrom] = start, strconv.FormatInt(began, 10)
		return fmt.Sprintf("%s_REALTIME is taken to have every row from %s, since its stream is new; if it goes back further, set %s on %[1]s",
			p.name, time.UnixMilli(began).UTC().Format(time.RFC3339), plan.SettingWholeFrom)
	case guessed && live != nil && live.wentBackBefore(whole):
		settings[settingStreamStart], settings[plan.SettingWholeFrom] = "", ""
		return fmt.Sprintf("%s_REALTIME goes back further than an earlier import took it to, so %s is removed from %[1]s", p.name, plan.SettingWholeFrom)
	}
	return ""
}

// noteRange notes the end of a committed segment.
func (t *table) noteRange(name string, end int64) {
	t.timed = true
	if stream, _, named := splitRealtimeName(name); named {
		if first, seen := t.firstEnds[stream]; !seen || end < first {
			t.firstEnds[stream] = end
		}
	}
}

// wentBackBefore reports whether each stream that has committed a segment has one that is over by
// that time. An early start would not show as much, since one late row gives that.
func (t *Table) wentBackBefore(millis int64) bool {
	return len(t.firstEnds) > 0 && slices.Max(slices.Collect(maps.Values(t.firstEnds))) <= millis
}
