package swap

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/bounds"
	"github.com/tidemark/tidemark/internal/store/ops"
	"github.com/tidemark/tidemark/internal/store/upgrade"
	"github.com/tidemark/tidemark/internal/synced"
	"github.com/tidemark/tidemark/partition"
	"github.com/tidemark/tidemark/plan"
)

// These are sync's. A table with a source is its folder's, and each pass drops whatever that has no file for.
const (
	syncPrefix    = "x_sync_"
	settingSource = syncPrefix + "source"
)

// checkNotSynced refuses to change a half whose next pass of sync would undo that.
func (t table) checkNotSynced() error {
	if t.settings[settingSource] == "" {
		return nil
	}
	var removals []string
	for _, key := range slices.Sorted(maps.Keys(t.settings)) {
		if strings.HasPrefix(key, syncPrefix) {
			removals = append(removals, key+"=")
		}
	}
	return fmt.Errorf("%q is still synced from %q, and the next pass would undo this: stop syncing that folder, and then run `tidemark table set` on the table with %s",
		t.name, t.settings[settingSource], strings.Join(removals, " "))
}

// readSource returns the segments of a table that is to join the history, unless they would mean something else there.
func (d *Draft) readSource(ctx context.Context, name string) ([]client.Segment, error) {
	from, err := d.read(ctx, name)
	if err != nil {
		return nil, err
	}
	if len(from.segments) == 0 {
		return nil, fmt.Errorf("table %q does not exist, or has no segment", name)
	}
	for _, t := range d.cluster.Tables {
		if history, live, _ := plan.HalvesOf(t.Settings); name == history || name == live {
			return nil, fmt.Errorf("%q is a half of hybrid table %q: build the new history in a table of its own", name, t.Name)
		}
	}
	if synced.InProgress(from.settings) {
		return nil, fmt.Errorf("table %q is still being synced, so it may not be whole: stop its watcher, and run `tidemark-sql sync --unwatch` on it once its job has ended", name)
	}
	if err := d.checkServers(from); err != nil {
		return nil, err
	}
	if err := d.takePartitions(from); err != nil {
		return nil, err
	}
	return from.segments, d.takeColumns(from)
}

// checkServers refuses an external server, which nothing would tell of the segment's new table.
func (d *Draft) checkServers(from table) error {
	external := map[string]bool{}
	for _, server := range d.cluster.Servers {
		external[server.Name] = server.External
	}
	for _, s := range from.segments {
		if slices.ContainsFunc(slices.Concat(s.Replicas, s.Offline), func(server string) bool { return external[server] }) {
			return fmt.Errorf("segment %q of %q is on an external server: have that hold it as part of %q, and use --from-file", s.Name, from.name, d.history.name)
		}
	}
	return nil
}

// takePartitions refuses numbers that mean other keys in the history. The store keeps no key, so the source's own check stands in for them.
func (d *Draft) takePartitions(from table) error {
	if !slices.ContainsFunc(from.segments, func(s client.Segment) bool { return s.Partition != nil }) {
		return nil
	}
	for _, key := range []string{plan.SettingPartitionFunction, plan.SettingPartitionCount} {
		if from.settings[key] != d.history.settings[key] && d.history.settings[plan.SettingPartitionCount] != "" {
			return fmt.Errorf("%q has %s=%s and the history has %q, so queries would skip rows: build it as the history is partitioned", from.name, key, from.settings[key], d.history.settings[key])
		}
	}
	if own, other := from.settings[ops.SettingColumn], d.history.settings[ops.SettingColumn]; own != "" && other != "" && own != other {
		return fmt.Errorf("%q is partitioned by %q and the history by %q, so queries would skip rows: build it as the history is partitioned", from.name, own, other)
	}
	if former := from.settings[plan.SettingPartitionFormer]; former != "" && former != d.history.settings[plan.SettingPartitionFormer] {
		return fmt.Errorf("%q may have segments of the former scheme %s, so queries would skip rows: build it as the history is partitioned", from.name, former)
	}
	for _, t := range [...]table{from, d.history} {
		if t.isChecked() {
			continue
		}
		if d.cluster.Format >= upgrade.Format6 && d.history.needsKeys(from.segments) {
			return fmt.Errorf("no samples bear out the partitions of %q: run `tidemark table set %[1]s --samples FILE` first", t.name)
		}
		return nil
	}
	d.historyGains.FromRows = true
	return nil
}

// needsKeys reports whether the store would refuse any of these as a new segment of t, for want of a key.
func (t table) needsKeys(segments []client.Segment) bool {
	layout, _ := partition.ParseLayout(t.settings) // The store has checked them.
	return slices.ContainsFunc(segments, func(s client.Segment) bool {
		return s.Partition != nil && (&ops.Line{Partition: *s.Partition, Content: s.Content, Growing: s.Growing}).NeedsKey(layout)
	})
}

func (t table) isChecked() bool {
	layout, err := partition.ParseLayout(t.settings)
	return err == nil && slices.Contains(layout.Checked(), layout.Scheme)
}

// description is the part of a SQL table's that the store does not hold its segments to.
type description struct {
	Columns    []column
	Time, Unit string
}

type column struct{ Name, Type string }

// time returns the name, type and unit that both halves' times must share.
func (d description) time() (time [3]string) {
	for _, c := range d.Columns {
		if name := bounds.Fold(c.Name); name == bounds.Fold(d.Time) {
			time = [3]string{name, c.Type, d.Unit}
		}
	}
	return time
}

// checkTime refuses to give a new history a description under which SQL could not read the hybrid table.
func (d *Draft) checkTime(from table) error {
	var source, live description
	if json.Unmarshal(bounds.Description(from.settings), &source) != nil || json.Unmarshal(bounds.Description(d.live.settings), &live) != nil {
		return nil //nolint:nilerr // A live half with no columns yet is checked as it gets them.
	}
	if source.time() != live.time() {
		return fmt.Errorf("%q could no longer be read: the time of %q must have the live half's name, type and unit, %q, and has %q: write it so, and sync it with --time",
			d.terms.Table, from.name, live.time(), source.time())
	}
	return nil
}

// takeColumns gives a new history the source's columns. Any other must have them already, or SQL would lose their values.
func (d *Draft) takeColumns(from table) error {
	brought, had := bounds.Description(from.settings), bounds.Description(d.history.settings)
	if brought == nil {
		return nil
	}
	if had == nil && len(d.history.segments) == 0 {
		maps.Copy(d.historyGains.Settings, bounds.Pieces(brought))
		return d.checkTime(from)
	}
	var source, history description
	if json.Unmarshal(brought, &source) != nil || json.Unmarshal(had, &history) != nil {
		return fmt.Errorf("the columns of %q and %q cannot both be read: give them with `tidemark-sql columns`", from.name, d.history.name)
	}
	for _, c := range source.Columns {
		if !slices.ContainsFunc(history.Columns, func(own column) bool { return bounds.Fold(own.Name) == bounds.Fold(c.Name) && own.Type == c.Type }) {
			return fmt.Errorf("%q has a column %q of type %s, and the history %q has not: write it as the history has it, or give the history that column with `tidemark-sql columns`",
				from.name, c.Name, c.Type, d.history.name)
		}
	}
	return nil
}
