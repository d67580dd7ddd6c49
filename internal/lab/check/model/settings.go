package model

import (
	"iter"
	"sort"
)

// settings is a table's settings from a version until its next ones.
type settings struct {
	since  uint64
	values map[string]string
}

// Settings returns a table's settings at a version, and the version that last
// set them. It gives nil and 0 before any were given.
func (m *Model) Settings(table string, version uint64) (values map[string]string, since uint64) {
	all := m.settings[table]
	if i := sort.Search(len(all), func(i int) bool { return all[i].since > version }); i > 0 {
		return all[i-1].values, all[i-1].since
	}
	return nil, 0
}

// AllSettings yields the tables that have any settings at a version.
func (m *Model) AllSettings(version uint64) iter.Seq2[string, map[string]string] {
	return func(yield func(string, map[string]string) bool) {
		for table := range m.settings {
			if values, _ := m.Settings(table, version); len(values) > 0 && !yield(table, values) {
				return
			}
		}
	}
}

// Strict reports whether the table's policy is strict_groups at a version.
func (m *Model) Strict(table string, version uint64) bool {
	values, _ := m.Settings(table, version)
	return values["policy"] == "strict_groups"
}
