// Package leasecap bounds the disk that leases keep on each server.
//
// It counts from the log: a copy counts once a version has unlisted it, for as long as a lease serves the version before.
// When a server has too much, the table that has most there loses its oldest versions. See journal/what-leases-keep.md.
package leasecap

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tidemark/tidemark/internal/protocol/logentry"
	"github.com/tidemark/tidemark/internal/store/log/history"
	"github.com/tidemark/tidemark/internal/store/servers/copies"
	"github.com/tidemark/tidemark/internal/store/servers/ledger"
	"github.com/tidemark/tidemark/internal/store/write/premise"
	"github.com/tidemark/tidemark/placement"
)

const (
	// rowBytes stands in for a segment's size if its writer gave none.
	rowBytes = 100
	// leastBytes makes the cap bound the number of copies too, and so the store's own work.
	leastBytes = 64 << 10
	// mostBytes keeps sums from overflowing.
	mostBytes = 1 << 40
)

func sizeOf(s *placement.Segment) int64 {
	return min(max(cmp.Or(s.Bytes, min(s.Rows, mostBytes)*rowBytes), leastBytes), mostBytes)
}

// Meter has the copies that leases keep. The zero value has none.
type Meter struct {
	tables map[string]*table
}

type table struct {
	lots  []lot // In order of version.
	bytes map[placement.ServerID]int64
}

// lot is what one version unlisted from a table.
type lot struct {
	version placement.Version
	bytes   map[placement.ServerID]int64
}

// Read counts the next entry of the log.
func (m *Meter) Read(e logentry.Entry, head *placement.Snapshot, leases ledger.Leases) error {
	step, err := history.Scan(e)
	if err != nil {
		return err
	}
	for edit := range premise.Edits(step) {
		if edit.Before == nil || edit.Before.Growing || !leases.Serve(e.Version-1, edit.Table) {
			continue
		}
		for _, id := range slices.Concat(edit.Before.Online, edit.Before.Offline) {
			if server, exists := head.Server(id); exists && !server.External && (!edit.SameData() || !copies.Of(edit.After).Lists(id)) {
				m.add(edit.Table, e.Version, id, sizeOf(edit.Before))
			}
		}
	}
	return nil
}

func (m *Meter) add(name string, version placement.Version, server placement.ServerID, bytes int64) {
	if m.tables == nil {
		m.tables = map[string]*table{}
	}
	t := m.tables[name]
	if t == nil {
		t = &table{bytes: map[placement.ServerID]int64{}}
		m.tables[name] = t
	}
	if len(t.lots) == 0 || t.lots[len(t.lots)-1].version != version {
		t.lots = append(t.lots, lot{version, map[placement.ServerID]int64{}})
	}
	t.lots[len(t.lots)-1].bytes[server] += bytes
	t.bytes[server] += bytes
}

// takeOldest forgets a table's first lot, and returns it.
func (t *table) takeOldest() lot {
	oldest := t.lots[0]
	t.lots = t.lots[1:]
	for server, bytes := range oldest.bytes {
		t.bytes[server] -= bytes
	}
	return oldest
}

// Trim returns, for the tables that must give way, the first version that leases may still keep. It forgets what those floors
// free, and what no lease keeps any more. fullest is what is left on the server that has most.
func (m *Meter) Trim(leases ledger.Leases, limit int64) (floors map[string]placement.Version, fullest int64) {
	totals := map[placement.ServerID]int64{}
	for name, t := range m.tables {
		for len(t.lots) > 0 && !leases.Serve(t.lots[0].version-1, name) {
			t.takeOldest()
		}
		if len(t.lots) == 0 {
			delete(m.tables, name)
		}
		for server, bytes := range t.bytes {
			totals[server] += bytes
		}
	}
	floors = map[string]placement.Version{}
	names := slices.Sorted(maps.Keys(m.tables))
	for _, server := range slices.Sorted(maps.Keys(totals)) {
		for totals[server] > limit {
			name := slices.MaxFunc(names, func(a, b string) int { return cmp.Compare(m.tables[a].bytes[server], m.tables[b].bytes[server]) })
			oldest := m.tables[name].takeOldest()
			floors[name] = oldest.version
			for freed, bytes := range oldest.bytes {
				totals[freed] -= bytes
			}
		}
	}
	for _, bytes := range totals {
		fullest = max(fullest, bytes)
	}
	return floors, fullest
}
