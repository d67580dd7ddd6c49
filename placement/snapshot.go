package placement

import (
	"iter"
	"slices"
)

// Snapshot is every table and server at one version. It never changes, and is
// safe for concurrent use.
//
//	Snapshot ─┬─ servers: state, address and labels, by id
//	          ├─ facts: what the store records; not on routers
//	          └─ Table ─┬─ branch ─ … ─ leaf   by (partition, start, id)
//	                    │  └ time spans        lazy, on each branch
//	                    ├─ origins             content and URIs, by id; not on routers
//	                    ├─ name index          lazy
//	                    └─ time index          lazy, for many partitions
//
// A change copies the path to each leaf that it touches and shares the rest.
type Snapshot struct {
	version Version
	servers *serverList
	tables  tableList
	facts   facts
	only    map[string]bool // nil when every table is held
	bare    bool            // origins and facts are left out
	yield   func()          // nil for runtime.Gosched
}

// Empty returns a snapshot at version v with no tables and no servers.
func Empty(v Version) *Snapshot {
	return &Snapshot{version: v, servers: &serverList{byName: map[string]ServerID{}}}
}

// Version returns the snapshot's version.
func (s *Snapshot) Version() Version { return s.version }

// Digest summarises the servers and tables. Equal content has an equal digest,
// whatever its version and however it was reached. A snapshot that holds only
// some tables has the digest of the whole.
func (s *Snapshot) Digest() uint64 { return s.servers.sum + s.tables.sum }

// ServersDigest summarises the servers alone: their ids, addresses, states and labels.
func (s *Snapshot) ServersDigest() uint64 { return s.servers.sum }

// Table returns the named table, or nil if the snapshot holds none.
func (s *Snapshot) Table(name string) *Table {
	if t := s.tables.get(name); t != nil && !t.skipped && !IsStaged(name) {
		return t
	}
	return nil
}

// Tables yields the tables held, in order of name.
func (s *Snapshot) Tables() iter.Seq[*Table] {
	return func(yield func(*Table) bool) {
		for t := range s.tables.all() {
			if !t.skipped && !IsStaged(t.name) && !yield(t) {
				return
			}
		}
	}
}

// Server returns the server with the given id.
func (s *Snapshot) Server(id ServerID) (Server, bool) {
	if !s.servers.has(id) {
		return Server{}, false
	}
	return *s.servers.byID[id], true
}

// ServerByName returns the server with the given name.
func (s *Snapshot) ServerByName(name string) (Server, bool) {
	id, ok := s.servers.byName[name]
	if !ok {
		return Server{}, false
	}
	return s.Server(id)
}

// ServerState is a fast way to a server's State. An unknown server is Down.
func (s *Snapshot) ServerState(id ServerID) State {
	if int(id) >= len(s.servers.states) {
		return Down
	}
	return s.servers.states[id]
}

// Servers yields the servers in order of id.
func (s *Snapshot) Servers() iter.Seq[Server] {
	return func(yield func(Server) bool) {
		for _, server := range s.servers.byID {
			if server != nil && !yield(*server) {
				return
			}
		}
	}
}

// NextServerID is above every id that a server has had, retired ones included.
func (s *Snapshot) NextServerID() ServerID { return ServerID(len(s.servers.byID)) }

// WithVersion returns the same content under another version, for a restore.
//
// Internal use only.
func (s *Snapshot) WithVersion(v Version) *Snapshot {
	next := *s
	next.version = v
	return &next
}

// Only returns a view that holds just the named tables, present or future. It
// applies the same deltas, and keeps nothing but a digest of other tables.
// With no names it returns s. A view can be narrowed again but not widened.
func (s *Snapshot) Only(tables []string) *Snapshot {
	if len(tables) == 0 {
		return s
	}
	next := *s
	next.only = make(map[string]bool, len(tables))
	for _, name := range tables {
		if s.Follows(name) {
			next.only[name] = true
		}
	}
	held := slices.Collect(s.tables.all())
	for i, t := range held {
		if !next.Follows(t.name) {
			held[i] = skippedTable(t.name, t.digest)
		}
	}
	next.tables = newTableList(held)
	return &next
}

// Follows reports whether the snapshot would hold the named table if it
// existed. It is false only for tables left out by [Snapshot.Only] or [Read].
func (s *Snapshot) Follows(table string) bool { return s.only == nil || s.only[TableOf(table)] }

// WithYield returns the same snapshot, set to call yield after every few
// hundred microseconds of work on a large delta. Snapshots made from it inherit
// yield. The default is [runtime.Gosched].
//
// Internal use only.
func (s *Snapshot) WithYield(yield func()) *Snapshot {
	next := *s
	next.yield = yield
	return &next
}
