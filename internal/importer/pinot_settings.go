package importer

import (
	"maps"
	"slices"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/importer/pinot"
	"github.com/tidemark/tidemark/partition"
	"github.com/tidemark/tidemark/plan"
)

func settingsOp(table string, settings map[string]string) client.Op {
	return client.Op{Op: client.OpTable, Segment: client.Segment{Table: table}, Settings: settings}
}

// settingsBeforeSegments returns those of a table's new settings without which its new segments would give wrong answers.
func (im *pinotImport) settingsBeforeSegments(t pinot.Table) map[string]string {
	first, old := map[string]string{}, im.stored[t.Name].Settings
	take := func(keys ...string) {
		for _, key := range keys {
			if value, set := t.Settings[key]; set && value != old[key] {
				first[key] = value
			}
		}
	}
	take(plan.SettingPolicy)
	// Were the import cut short after its segments, the next could take an empty lineage on trust.
	if t.Settings[pinot.SettingLineage] != "" {
		take(pinot.SettingLineage)
	}
	// With no earlier scheme, or one that still lacks its function, keys are refused meanwhile.
	if old[plan.SettingPartitionCount] != "" && !im.namesFunction(t) {
		take(plan.SettingPartitionFunction, plan.SettingPartitionCount, pinot.SettingColumn)
	}
	return first
}

// namesFunction reports whether the import gives a function to a table that has only its count. The store
// takes that for the function of the segments that it has, so it must wait until they are the file's.
func (im *pinotImport) namesFunction(t pinot.Table) bool {
	old := im.stored[t.Name].Settings
	return old[plan.SettingPartitionFunction] == "" && t.Settings[plan.SettingPartitionFunction] != "" &&
		old[plan.SettingPartitionCount] == t.Settings[plan.SettingPartitionCount]
}

// opsAfterSegments returns the ops that set the tables' settings, once the store has imported the lines as done says.
func (im *pinotImport) opsAfterSegments(done client.ImportProgress) (settings []client.Op) {
	had := 0
	for _, t := range im.tables {
		if t.Segments > 0 {
			had += im.stored[t.Name].Segments
		}
	}
	// A segment that the file lacks, and that stays, may follow another function.
	othersStay := had > done.Changed+done.Unchanged+done.Removed
	for _, t := range im.tables {
		if t.Segments == 0 || len(t.Settings) == 0 {
			continue
		}
		edits := maps.Clone(t.Settings)
		if othersStay && im.namesFunction(t) {
			old, _ := partition.ParseLayout(im.stored[t.Name].Settings) // The store has checked them.
			edits[plan.SettingPartitionFormer] = append(old.Former, old.Scheme).String()
		}
		op := settingsOp(t.Name, edits)
		// The files vouch for their own segments only. Others that stay follow the scheme that the table had.
		differs := func(key string) bool { return edits[key] != im.stored[t.Name].Settings[key] }
		op.FromRows = t.FromRows && edits[plan.SettingPartitionFunction] != "" && (!othersStay || differs(plan.SettingPartitionFunction) || differs(plan.SettingPartitionCount))
		settings = append(settings, op)
	}
	return settings
}

// opsBeforeSegments returns the change that must precede the import, and how many servers it declares.
//
// Only a segment can make a table. So a new table that needs settings first gets a stand-in for
// one of its segments, which is offline and matches every query: none is complete until the import is.
func (im *pinotImport) opsBeforeSegments() (first []client.Op, declared int, _ error) {
	unmade := map[string]bool{}
	var settings []client.Op
	for _, t := range im.tables {
		if needed := im.settingsBeforeSegments(t); len(needed) > 0 && t.Segments > 0 {
			settings = append(settings, settingsOp(t.Name, needed))
			if im.stored[t.Name].Name == "" {
				unmade[t.Name] = true
			}
		}
	}
	if len(unmade) == 0 {
		return settings, 0, nil
	}

	var standIns []client.Op
	unknown := map[string]bool{}
	err := im.eachConverted(func(s client.Segment) error {
		if unmade[s.Table] {
			delete(unmade, s.Table)
			server := slices.Concat(s.Replicas, s.Offline)[0]
			unknown[server] = true
			standIns = append(standIns, client.Op{Op: client.OpAdd, Segment: client.Segment{Table: s.Table, Name: s.Name, Content: client.StandIn, Offline: []string{server}}})
		}
		return nil
	})
	for _, server := range im.servers {
		delete(unknown, server.Name)
	}
	for _, name := range slices.Sorted(maps.Keys(unknown)) {
		first = append(first, client.Op{Op: client.OpServer, Server: name, State: client.Up})
	}
	return slices.Concat(first, standIns, settings), len(unknown), err
}
