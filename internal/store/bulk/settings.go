package bulk

import (
	"fmt"
	"maps"
	"slices"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/protocol/logentry"
	"github.com/tidemark/tidemark/internal/store/log/history"
	"github.com/tidemark/tidemark/internal/store/ops"
	"github.com/tidemark/tidemark/internal/store/refusal"
	"github.com/tidemark/tidemark/internal/store/upgrade"
	"github.com/tidemark/tidemark/internal/store/write/premise"
	"github.com/tidemark/tidemark/partition"
	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

// Segments that come back from an earlier time were numbered under that time's partition
// schemes. A table that did not know those would skip them in queries by key.

// formerFor returns the partition_former that a table with the settings of now needs for segments
// from then, even if it has no scheme yet. It is worth setting even to what it is, which brings it under the change's if_version.
func formerFor(now, then placement.Attrs) (former string, matters bool) {
	earlier := layoutOf(then)
	if earlier.Count == 0 && len(earlier.Former) == 0 {
		return "", false
	}
	// No function of a key gives the numbers that another column's values did.
	if was, is := then[ops.SettingColumn], now[ops.SettingColumn]; was != "" && is != "" && was != is {
		return formerWith(now, partition.Schemes{{Count: earlier.LargestCount()}}), true
	}
	return formerWith(now, append(earlier.Former, earlier.Scheme)), true
}

// editChecked adds to edits any change of partition_checked that a table with the settings of now needs for segments from then.
func editChecked(edits map[string]string, now, then placement.Attrs) {
	if checked := layoutOf(now).CheckedWith(layoutOf(then)).String(); checked != now[partition.SettingChecked] {
		edits[partition.SettingChecked] = checked
	}
}

// checkKey holds a line's key to the schemes that its table will have.
func (c *checker) checkKey(line *ops.Line) error {
	if line.Key == "" {
		return nil
	}
	if e := c.effects[line.Table]; e.keysHeldTo == nil {
		e.keysHeldTo = new(layoutOf(c.head.Table(line.Table).Settings()).Scheme)
	}
	layout := layoutOf(c.settings[line.Table])
	if table := c.head.Table(line.Table); table != nil {
		file := layout
		layout = layoutOf(table.Settings())
		layout.Former = append(layout.With(file.Scheme), file.Former...)
	}
	return line.CheckKey(layout)
}

// checkNeededKey refuses a line that [ops.Line.NeedsKey]. An export has no keys, but says which scheme its lines follow, or is this store's own.
func (c *checker) checkNeededKey(line *judged) error {
	if line.Partition == placement.NoPartition || c.options.FromRows || line.Store != "" && line.Store == c.job.Identity {
		return nil
	}
	table := c.head.Table(line.Table)
	if old, _ := table.Lookup(line.Name); line.loaded && old.Partition == line.Partition {
		return nil
	}
	if layoutOf(c.settings[line.Table]).LargestCount() > 0 || !line.NeedsKey(layoutOf(table.Settings())) || !upgrade.Has(c.head, upgrade.Format6) {
		return nil
	}
	return refusal.From(line.ErrNeedsKey("import with --from-rows, or from_rows=true"), refusal.Invalid)
}

// formerWith returns the partition_former of a table with these settings, once it knows more schemes.
func formerWith(settings placement.Attrs, more partition.Schemes) string {
	layout := layoutOf(settings)
	for _, scheme := range more {
		layout.Former = layout.With(scheme)
	}
	return layout.Former.String()
}

func layoutOf(settings placement.Attrs) partition.Layout {
	layout, _ := partition.ParseLayout(settings) // They were checked when they were set.
	return layout
}

// settingsBefore returns what tables' settings were before entries, which end at head, and each layout that those ended.
func settingsBefore(entries []logentry.Entry, head *placement.Snapshot) (func(table string) placement.Attrs, map[string][]partition.Layout, error) {
	changed, ended := map[string]placement.Attrs{}, map[string][]partition.Layout{}
	for _, e := range slices.Backward(entries) {
		e.Switches = nil
		step, err := history.Scan(e)
		if err != nil {
			return nil, nil, err
		}
		for _, t := range step.Before.Tables {
			if t.Drop || t.Settings != nil {
				changed[t.Name] = t.Settings
				ended[t.Name] = append(ended[t.Name], layoutOf(t.Settings))
			}
		}
	}
	return func(table string) placement.Attrs {
		if settings, ok := changed[table]; ok {
			return settings
		}
		return head.Table(table).Settings()
	}, ended, nil
}

func setting(table string, edits map[string]string) client.Op {
	return client.Op{Op: client.OpTable, Segment: client.Segment{Table: table}, Settings: edits}
}

// noteSettings keeps the settings that a line gives its table.
func (c *checker) noteSettings(table string, settings placement.Attrs) error {
	if earlier, given := c.settings[table]; given && !maps.Equal(earlier, settings) {
		return fmt.Errorf("an earlier line gives table %q other settings", table)
	}
	c.settings[table] = settings
	return nil
}

// checkSettings refuses to add segments to a table that lacks a setting without which they would be misread.
func (im *Import) checkSettings(head *placement.Snapshot) error {
	for _, name := range sortedKeys(im.settings) {
		table, wanted := head.Table(name), im.settings[name]
		if table == nil || !im.tables[name] && !im.renumbered[name] || im.force || im.job.later.Has(premise.Table(name)) {
			continue
		}
		e := im.effects[name]
		if ofAnother := e.foreign || e.exported != 0 && e.exported < premise.LastDropped(head, name); ofAnother && keysMayDiffer(table.Settings(), wanted) {
			return errOtherKeys(name)
		}
		if im.tables[name] && plan.IsStrict(wanted) && !plan.IsStrict(table.Settings()) {
			return refusal.New(refusal.NeedsForce, "in the file, table %q has %s=%s, and in the store it does not; set that first, or force if it is meant",
				name, plan.SettingPolicy, wanted[plan.SettingPolicy])
		}
	}
	return nil
}

// keysMayDiffer reports whether two tables both prune by keys, and do not show whether those are of one column.
func keysMayDiffer(a, b placement.Attrs) bool {
	return layoutOf(a).Prunes() && layoutOf(b).Prunes() && (a[ops.SettingColumn] == "" || b[ops.SettingColumn] == "")
}

func errOtherKeys(table string) error {
	return refusal.New(refusal.NeedsForce, "the segments were partitioned for an earlier table %q, or for one in another store. If its keys were of another column, queries by keys would skip their rows: "+
		`import them with no "partition" and no "settings"; or set force if the column is the same`, table)
}

// suited returns a new table's settings, less a requirement that no server meets: the file is from another fleet.
func suited(head *placement.Snapshot, settings placement.Attrs) placement.Attrs {
	required := plan.RequirementOf(settings)
	for server := range head.Servers() {
		if required.AllowsSome(server.Attrs) {
			return settings
		}
	}
	settings = maps.Clone(settings)
	delete(settings, plan.SettingRequireZone)
	delete(settings, plan.SettingRequireTier)
	return settings
}

// settingOps returns the ops that go with an import's segments in some tables. A table that the import makes takes
// the file's settings. One that exists keeps its own, and learns of the file's partition schemes.
func (im *Import) settingOps(head *placement.Snapshot, tables map[string]bool) (edits [][]byte) {
	for _, name := range sortedKeys(tables) {
		if e := im.effects[name]; e != nil && (e.taken != nowhere || e.given != nowhere) {
			if mark := doubtColumns(head.Table(name).Settings()); mark != nil {
				edits = append(edits, encode(setting(name, mark)))
			}
		}
	}
	for _, name := range sortedKeys(im.settings) {
		if !tables[name] || im.job.later.Has(premise.Table(name)) {
			continue
		}
		if table := head.Table(name); table == nil {
			if settings := suited(head, im.settings[name]); len(settings) > 0 {
				edits = append(edits, encode(setting(name, settings)))
			}
		} else if former, matters := formerFor(table.Settings(), im.settings[name]); matters {
			schemes := map[string]string{partition.SettingFormer: former}
			editChecked(schemes, table.Settings(), im.settings[name])
			edits = append(edits, encode(setting(name, schemes)))
		}
	}
	return edits
}
