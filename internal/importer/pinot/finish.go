package pinot

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/tidemark/tidemark/internal/store/ops"
	"github.com/tidemark/tidemark/plan"
)

// SettingColumn is the table setting that says which column keys are values of.
const SettingColumn = ops.SettingColumn

// finish does what must wait until the whole view is known.
func (b *broker) finish() ([]Table, error) {
	described, undescribed := 0, 0
	for _, t := range b.tables {
		described, undescribed = described+t.described, undescribed+t.Undescribed
	}
	if described == 0 && undescribed > 0 {
		return nil, errors.New("the metadata describes none of its segments")
	}
	if err := b.checkNoHalfIsLacking(); err != nil {
		return nil, err
	}
	if err := b.addAbsent(); err != nil {
		return nil, err
	}
	if err := b.checkLineageIsGiven(); err != nil {
		return nil, err
	}
	var tables []Table
	for _, t := range b.tables {
		if err := errors.Join(t.checkMoment(), t.dropAbandoned()); err != nil {
			return nil, err
		}
		if t.MayUpsert && t.listed != nil {
			return nil, fmt.Errorf("no file says whether table %q has upserts, whose replaced rows would count twice if its replicas were mixed: fetch %s", t.Name, configRequest(t.Name))
		}
		if err := b.emitPending(t); err != nil {
			return nil, err
		}
		t.hasIdeal = t.ideal != nil
		t.Settings, t.OptionsLost = b.settings(t), t.scheme.optionsLost
		tables = append(tables, t.Table)
	}
	return tables, nil
}

func (b *broker) emitPending(t *table) error {
	if err := t.settlePartitions(); err != nil {
		return err
	}
	for _, s := range t.pending {
		if err := b.emit(s.Segment, s.line); err != nil {
			return err
		}
	}
	t.pending = nil
	return nil
}

// checkNoHalfIsLacking refuses a view with only one half of a table that has two. The other
// would stay as it was imported last. Its servers may be down, or it may not have been asked for.
func (b *broker) checkNoHalfIsLacking() error {
	if b.Ideal == nil {
		return nil
	}
	for _, t := range b.tables {
		raw := rawName(t.Name)
		for _, other := range [...]string{raw + "_OFFLINE", raw + "_REALTIME"} {
			if raw != t.Name && b.byName[other] == nil && len(b.Ideal.tables[other]) > 0 {
				return fmt.Errorf("the ideal state has table %q, and the view does not: fetch /tables/%s/externalview again, "+
					"or to import %s alone, fetch /tables/%[2]s/idealstate?tableType=%[4]s", other, raw, t.Name, t.Name[len(raw)+1:])
			}
		}
	}
	return nil
}

// addAbsent adds the segments that the view lacks, as it does when all of a
// segment's servers are down. The ideal state names them, or else the metadata.
func (b *broker) addAbsent() error {
	var absent []assignment
	for _, t := range b.tables {
		for name := range t.ideal {
			if !t.listed[name] {
				absent = append(absent, assignment{table: t.Name, name: name})
			}
		}
	}
	if b.Ideal == nil && b.Metadata != nil && len(b.tables) > 0 {
		for _, name := range slices.Sorted(maps.Keys(b.Metadata.segments)) {
			if slices.ContainsFunc(b.tables, func(t *table) bool { return t.listed[name] }) {
				continue
			}
			owners := slices.DeleteFunc(slices.Clone(b.tables), func(t *table) bool { return !b.Metadata.segments[name].suits(t.Name) })
			if len(owners) != 1 {
				return fmt.Errorf("segment %q has metadata and is not in the view, and no file says which table lacks it: fetch %s",
					name, idealStateRequest(b.tables[0].Name))
			}
			absent = append(absent, assignment{table: owners[0].Name, name: name})
		}
	}
	slices.SortStableFunc(absent, func(a, b assignment) int { return strings.Compare(a.name, b.name) })
	for _, a := range absent {
		if err := b.viewed(a); err != nil {
			return err
		}
	}
	return nil
}

// checkLineageIsGiven lets a view, with or without metadata, do without a
// lineage unless the metadata shows that segments have been replaced.
func (b *broker) checkLineageIsGiven() error {
	var lineage Lineage
	if b.Lineage != nil {
		lineage = *b.Lineage
	}
	for _, t := range b.tables {
		_, t.hasLineage = lineage.tables[t.Name]
		t.merged = cmp.Or(t.merged, t.mergedOverOthers())
		switch {
		case t.hasLineage:
		case t.merged != "":
			// Such a table has a lineage, so an empty file is left by a failed request.
			return fmt.Errorf("segment %q was merged from others, whose rows would count twice if they are still online: fetch %s", t.merged, lineageRequest(t.Name))
		case lineage.blanks > 0: // An empty file names no table, and stands for one.
			lineage.blanks--
			t.BlankLineage, t.noLineage = lineage.doubtful, !lineage.doubtful
		case b.Ideal != nil || b.Lineage != nil:
			return fmt.Errorf("no file says which segments of table %q have been replaced: fetch %s, even if it is empty", t.Name, lineageRequest(t.Name))
		}
	}
	return nil
}

// holdIfStopped sets aside a consuming segment that is OFFLINE everywhere.
// Without an ideal state, only the segments after it can tell why it is.
func (t *table) holdIfStopped(a assignment, e *entry) bool {
	if stream, sequence, ok := splitRealtimeName(a.name); ok {
		t.latest[stream] = max(t.latest[stream], sequence)
	}
	notOffline := func(r replica) bool { return r.state != offline }
	if e == nil || e.status != inProgress || len(a.replicas) == 0 || slices.ContainsFunc(a.replicas, notOffline) {
		return false
	}
	t.stopped = append(t.stopped, a)
	return true
}

// dropAbandoned ignores each stopped segment that has a successor. Pinot starts
// one without committing the last only after giving that one up.
func (t *table) dropAbandoned() error {
	for _, a := range t.stopped {
		stream, sequence, ok := splitRealtimeName(a.name)
		if !ok || sequence >= t.latest[stream] {
			return fmt.Errorf("line %d: consuming segment %q is OFFLINE on every server, and may be either abandoned or missing: fetch %s",
				a.line, a.name, idealStateRequest(t.Name))
		}
		t.Ignored++
	}
	return nil
}

// splitRealtimeName reads TABLE__PARTITION__SEQUENCE__TIME.
func splitRealtimeName(name string) (stream string, sequence int, ok bool) {
	parts := strings.Split(name, "__")
	if len(parts) < 4 {
		return "", 0, false
	}
	sequence, err := strconv.Atoi(parts[len(parts)-2])
	return strings.Join(parts[:len(parts)-2], "__"), sequence, err == nil
}

func (b *broker) settings(t *table) map[string]string {
	settings := map[string]string{}
	if n := usualReplicas(t.ideal); n > 0 {
		settings[plan.SettingReplicas] = strconv.Itoa(n)
	}
	if t.config.needsWholePartitions() {
		settings[plan.SettingPolicy] = plan.StrictGroups
	}
	if t.hasLineage {
		settings[SettingLineage] = "true"
	} else if t.BlankLineage || t.noLineage {
		settings[SettingLineage] = ""
	}

	// Nothing shows that a stream's partition has only the keys of that number. And a
	// table with no partitions of the chosen column must not keep another column's.
	chosen := b.Metadata != nil && b.Metadata.PartitionColumn != ""
	switch {
	case t.byStream || chosen && t.scheme.Count == 0:
		settings[plan.SettingPartitionFunction], settings[plan.SettingPartitionCount], settings[SettingColumn] = "", "", ""
	case t.scheme.Count > 0:
		settings[plan.SettingPartitionFunction] = t.scheme.Function.String()
		settings[plan.SettingPartitionCount] = strconv.Itoa(int(t.scheme.Count))
		settings[SettingColumn] = t.scheme.column
	}
	return settings
}
