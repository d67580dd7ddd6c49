package pinot

import (
	"fmt"
	"maps"
	"slices"
	"strconv"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/plan"
)

const (
	// settingStreamStart is on a real-time table none of whose segments has a range, from which a boundary
	// would be found. It is when the stream was made, which tells it from an earlier one, or unknownStart.
	// On a hybrid table it names the stream of which the operator has stated whole_from.
	settingStreamStart = "x_pinot_stream_start"
	unknownStart       = "unknown"
	// settingUnjoined is on a real-time table whose join waits for the operator. Its first commit
	// does not end the wait, since a replay of old rows and one late row give the same range.
	settingUnjoined = "x_pinot_unjoined"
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

// isNew reports whether a live half has only consuming segments. Nothing shows how far back those go.
func (h half) isNew() bool {
	start := h.setting(settingStreamStart)
	return start != "" && start != unknownStart
}

// askForWholeFrom tells the operator how to state whole_from, along with some other settings.
func (p pair) askForWholeFrom(settings map[string]string) string {
	command := "tidemark table set " + p.name
	for _, key := range slices.Sorted(maps.Keys(settings)) {
		command += " " + key + "=" + settings[key]
	}
	return fmt.Sprintf("the files do not show from when %s_REALTIME has every row, since its stream is new; state that time with: %s %s=TIME",
		p.name, command, plan.SettingWholeFrom)
}

// Join returns the ops that make one name cover an imported table's two halves, as
// Pinot's brokers have it, and a note on each pair. A half may be from an earlier
// import: stored has the store's tables before this one.
func Join(imported []Table, stored map[string]client.Table) (ops []client.Op, notes []string) {
	set := func(table string, settings map[string]string) {
		ops = append(ops, client.Op{Op: client.OpTable, Segment: client.Segment{Table: table}, Settings: settings})
	}
	for _, p := range pairsOf(imported, stored) {
		history, live := p.name+"_OFFLINE", p.name+"_REALTIME"
		settings := map[string]string{plan.SettingHistoryTable: history, plan.SettingLiveTable: live}
		offline, advice := p.history.imported, "; if it is pushed hourly, set boundary_lag=1h"
		if offline != nil && offline.hourly {
			settings[plan.SettingBoundaryLag], advice = "1h", ""
		}
		waits := p.live.setting(settingUnjoined) != ""
		switch {
		case p.joined: // Its boundary and lag stay as they were set.
			if waits {
				set(live, map[string]string{settingUnjoined: ""})
			}
		case p.taken:
			notes = append(notes, fmt.Sprintf("%s and %s are not joined, since there is another table called %s", history, live, p.name))
		case offline != nil && !offline.timed || p.live.setting(settingStreamStart) == unknownStart:
			notes = append(notes, fmt.Sprintf("%s and %s are not joined, since the boundary needs the times of both: give --metadata for each", history, live))
		case waits || p.live.isNew():
			if !waits {
				set(live, map[string]string{settingUnjoined: "true"})
			}
			notes = append(notes, fmt.Sprintf("%s and %s are not joined: %s", history, live, p.askForWholeFrom(settings)))
		default:
			set(p.name, settings)
			notes = append(notes, fmt.Sprintf("%s covers %s and %s%s", p.name, history, live, advice))
		}
	}
	return ops, notes
}
