package steps

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/build"
	"github.com/tidemark/tidemark/internal/store/upgrade"
	"github.com/tidemark/tidemark/placement"
)

// Migration gathers what the steps put in the one delta that raises the format.
type Migration struct {
	Head      *placement.Snapshot
	Version   placement.Version // The one being made.
	Restoring bool
	Now       time.Time

	facts    []placement.Fact
	settings map[string]placement.Attrs
	servers  map[placement.ServerID]*placement.Server
}

// SetFact records a fact. An empty value deletes it.
func (m *Migration) SetFact(key, value string) {
	m.facts = append(m.facts, placement.Fact{Key: key, Value: value})
}

// Settings returns those of one of Head's tables, as the steps so far leave them, to be edited.
func (m *Migration) Settings(table string) placement.Attrs {
	if m.settings[table] == nil {
		m.settings[table] = editable(m.Head.Table(table).Settings())
	}
	return m.settings[table]
}

// Server returns one of Head's servers, as the steps so far leave it, to be edited.
func (m *Migration) Server(id placement.ServerID) *placement.Server {
	if m.servers[id] == nil {
		s, _ := m.Head.Server(id)
		s.Attrs = editable(s.Attrs)
		m.servers[id] = &s
	}
	return m.servers[id]
}

func editable(attrs placement.Attrs) placement.Attrs { return maps.Collect(maps.All(attrs)) }

func (m *Migration) run(format uint64, list []step) *placement.Delta {
	m.settings, m.servers = map[string]placement.Attrs{}, map[placement.ServerID]*placement.Server{}
	for _, each := range list {
		if each.migrate != nil {
			each.migrate(m)
		}
	}
	d := &placement.Delta{Facts: append(m.facts, upgrade.FactOf(format))}
	for _, table := range slices.Sorted(maps.Keys(m.settings)) {
		if !maps.Equal(m.settings[table], m.Head.Table(table).Settings()) {
			d.Tables = append(d.Tables, placement.TableDelta{Name: table, Settings: m.settings[table]})
		}
	}
	for _, id := range slices.Sorted(maps.Keys(m.servers)) {
		d.Servers = append(d.Servers, *m.servers[id])
	}
	return d
}

// Migrate returns the delta that gives a store a later format: 5 as it opens, or this build's.
func Migrate(head *placement.Snapshot, format uint64, now time.Time) *placement.Delta {
	m := &Migration{Head: head, Version: head.Version() + 1, Now: now}
	if head.Version() > 0 {
		m.facts = append(m.facts, upgrade.FinishedIn(m.Version))
	}
	return m.run(format, due(head, format))
}

// Restored returns a placement in this build's format, as the first version of a new epoch.
func Restored(s *placement.Snapshot, epoch placement.Version, now time.Time) (*placement.Snapshot, error) {
	if format := upgrade.Format(s); format > build.Format {
		return nil, fmt.Errorf("the placement has format %d, but this build reads up to %d", format, build.Format)
	}
	migrated, err := s.Seal((&Migration{Head: s, Version: epoch, Restoring: true, Now: now}).run(build.Format, slices.Concat(toFormat5, toFormat6, toFormat7, toFormat8)))
	if err != nil {
		return nil, fmt.Errorf("bringing the placement to format %d: %w", build.Format, err)
	}
	return migrated.WithVersion(epoch), nil
}
