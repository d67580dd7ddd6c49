package bulk

import (
	"fmt"
	"maps"
	"slices"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/protocol/logentry"
	"github.com/tidemark/tidemark/internal/store/log/history"
	"github.com/tidemark/tidemark/internal/store/refusal"
	"github.com/tidemark/tidemark/internal/store/write/premise"
	"github.com/tidemark/tidemark/partition"
	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

// Segments that come back from an earlier time were numbered under that time's partition
// schemes. A table that did not know those would skip them in queries by key.

// formerFor returns the partition_former that a table with the settings of now needs for segments
// from then. It is worth setting even to what it is, which brings it under the change's if_version.
func formerFor(now, then placement.Attrs) (former string, matters bool) {
	layout, _ := partition.ParseLayout(now) // Both were checked when they were set.
	earlier, _ := partition.ParseLayout(then)
	if layout.Count == 0 || earlier.Count == 0 {
		return "", false
	}
	for _, scheme := range append(earlier.Former, earlier.Scheme) {
		layout.Former = layout.After(scheme)
	}
	return layout.Former.String(), true
}

// settingsBefore returns what tables' settings were before entries, which end at head.
func settingsBefore(entries []logentry.Entry, head *placement.Snapshot) (func(table string) placement.Attrs, error) {
	changed := map[string]placement.Attrs{}
	for _, e := range slices.Backward(entries) {
		e.Switches = nil
		step, err := history.Decode(e)
		if err != nil {
			return nil, err
		}
		for _, t := range step.Before.Tables {
			if t.Drop || t.Settings != nil {
				changed[t.Name] = t.Settings
			}
		}
	}
	return func(table string) placement.Attrs {
		if settings, ok := changed[table]; ok {
			return settings
		}
		return head.Table(table).Settings()
	}, nil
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

// checkPolicies refuses to add segments that must be read in groups to a table that would not.
func (c *checker) checkPolicies() error {
	for _, name := range sortedKeys(c.settings) {
		table := c.head.Table(name)
		loses := table != nil && c.settings[name][plan.SettingPolicy] == plan.StrictGroups && table.Settings()[plan.SettingPolicy] != plan.StrictGroups
		if loses && c.tables[name] && !c.options.Force && !c.options.DryRun {
			return refusal.New(refusal.NeedsForce, "in the file, table %q has the policy %s, and in the store it does not; set that first, or force if it is meant", name, plan.StrictGroups)
		}
	}
	return nil
}

// settingOps returns the ops that go with an import's data. A table that the import makes takes
// the file's settings. One that exists keeps its own, and learns of the file's partition schemes.
func (im *Import) settingOps(head *placement.Snapshot) (ops [][]byte) {
	for _, name := range sortedKeys(im.settings) {
		if !im.tables[name] || len(im.settings[name]) == 0 || im.job.later.Has(premise.Table(name)) {
			continue
		}
		if table := head.Table(name); table == nil {
			ops = append(ops, encode(setting(name, im.settings[name])))
		} else if former, matters := formerFor(table.Settings(), im.settings[name]); matters {
			ops = append(ops, encode(setting(name, map[string]string{partition.SettingFormer: former})))
		}
	}
	return ops
}
