package ops

import (
	"fmt"
	"maps"

	"github.com/tidemark/tidemark/internal/store/refusal"
	"github.com/tidemark/tidemark/partition"
	"github.com/tidemark/tidemark/placement"
)

// checkPartitions runs after the ops, so that one change can set a count and
// add segments under it, in either order.
func (d *Draft) checkPartitions() error {
	layouts, allowsFormer := make([]partition.Layout, len(d.tables)), make([]bool, len(d.tables))
	for i, t := range d.tables {
		allowsFormer[i] = t.settings[partition.SettingFormer] != "" && d.change.allowsFormer(t.name) || d.change.Force
		var err error
		layouts[i], err = d.settleLayout(t)
		if err == nil {
			err = t.settleChecked(layouts[i])
		}
		if err != nil {
			return d.blame(t.op, refusal.Invalid, err)
		}
	}
	for _, s := range d.slots {
		// A segment keeps the number that an earlier count gave it.
		if !s.exists || s.existed && s.before.Partition == s.now.Partition {
			continue
		}
		if err := checkPartition(layouts[s.table.index], s.now.Name, s.now.Partition, allowsFormer[s.table.index]); err != nil {
			return d.blame(s.op, refusal.Invalid, err)
		}
	}
	return d.checkKeys(layouts)
}

// checkPartition lets force through only with a number that queries still read.
func checkPartition(l partition.Layout, segment string, p int32, force bool) error {
	if l.Count == 0 || p < l.Count || force && p < l.LargestCount() {
		return nil
	}
	return fmt.Errorf("segment %q: partition %d is outside the table's %s of %d", segment, p, partition.SettingCount, l.Count)
}

// CheckPartition refuses a line that an import could not put, given its table in the head.
func (l *Line) CheckPartition(t *placement.Table) error {
	layout, _ := partition.ParseLayout(t.Settings()) // They were checked when they were set.
	return checkPartition(layout, l.Name, l.Partition, true)
}

// settleLayout keeps a changed table's earlier scheme in its settings, for the
// sake of the segments that follow it, and returns the table's layout.
func (d *Draft) settleLayout(t *table) (partition.Layout, error) {
	now, err := partition.ParseLayout(t.settings)
	if err != nil || t.dropped || t.base == nil || maps.Equal(t.settings, t.base.Settings()) {
		return now, err
	}
	before, err := partition.ParseLayout(t.base.Settings())
	if err != nil {
		return now, err
	}
	d.sweeping = true
	now.Former = now.After(before.Scheme)

	// Only a writer can know that no segment follows an earlier scheme any more.
	for _, old := range before.Former {
		if len(now.With(old)) > len(now.Former) && t.size > 0 && !d.change.Force {
			return now, refusal.New(refusal.NeedsForce, "without %v in %s, queries would skip the segments of table %q that follow it; set force if none is left",
				old, partition.SettingFormer, t.name)
		}
	}
	former := now.Former.String()
	if len(former) > placement.MaxNameBytes {
		return now, fmt.Errorf("table %q has had too many partition schemes: remove from %s those that no segment follows", t.name, partition.SettingFormer)
	}
	t.settings = merged(t.settings, map[string]string{partition.SettingFormer: former})

	// A first count, or fewer former ones, may leave numbers that no key leads to.
	if end := now.LargestCount(); now.Count > 0 && (before.Count == 0 || end < before.LargestCount()) {
		for s := range t.base.All() {
			if s.Partition >= end && (t.slots[s.Name] == nil || t.slots[s.Name].exists && t.slots[s.Name].now.Partition >= end) {
				return now, checkPartition(now, s.Name, s.Partition, false)
			}
		}
	}
	return now, nil
}
