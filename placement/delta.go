package placement

import (
	"cmp"
	"errors"
	"fmt"
)

var (
	// ErrInvalid marks a delta that breaks a rule or a limit.
	ErrInvalid = errors.New("invalid delta")
	// ErrVersion marks a delta that does not follow the snapshot's version.
	ErrVersion = errors.New("delta out of order")
	// ErrDigest means that a snapshot, as built, is not what its digest says.
	// The copy that it was built from must not be trusted either.
	ErrDigest = errors.New("digest mismatch")
	// ErrEncoding marks bytes that are damaged, cut short or of another format.
	ErrEncoding = errors.New("bad encoding")
)

// Delta is one atomic change. It must not be modified once sealed.
type Delta struct {
	// Version is the version that the delta makes. Seal fills it in if it is 0.
	Version Version
	// Servers are added or replaced by id, after those in Retire are removed.
	// Replicas left on a retired server stay listed, and count as down.
	Servers []Server
	Retire  []ServerID
	// Tables has at most one entry for each table.
	Tables []TableDelta
	// Facts is for the store. They are applied in order.
	Facts []Fact

	sealed   bool
	digest   uint64
	factsSum uint64 // of the snapshot that it makes, if it has Facts
}

// TableDelta is the part of a delta that concerns one table. It creates the
// table if there is none.
type TableDelta struct {
	Name string
	// Drop deletes the table. If there are also Settings or Put, they make a
	// new table of the same name.
	Drop bool
	// Take is for the store. It gives the table the segments of its next generation,
	// or the reverse: see [StagedName].
	Take bool
	// Settings replace the table's settings, unless nil.
	Settings Attrs
	// Remove names segments to delete, which must exist. Put then adds
	// segments or replaces those of the same name.
	Remove []string
	Put    []Segment
	// Prior is for the store. Other callers leave it nil.
	Prior func(name string) *Segment

	// gone locates the segments that are removed, or put under another key.
	// The sequencer looks them up once, so followers need no name index.
	gone       []key
	digest     uint64
	originsSum uint64 // of the table that it makes
	recorded   *Table // See [TableDelta.RecordAll].
}

// PriorIn is for the store. It returns the segment that t, the table which td changes, has under a name in td, or nil.
func (td *TableDelta) PriorIn(t *Table, name string) *Segment {
	if td.Prior != nil && t != nil {
		return td.Prior(name)
	}
	if s, found := t.Lookup(name); found {
		return &s
	}
	return nil
}

// Digest returns the digest of the snapshot that a sealed delta makes.
func (d *Delta) Digest() uint64 { return d.digest }

// Seal applies a new delta, and writes into it what followers need to repeat
// and check the change. It may be called again on another snapshot. The
// snapshot returned shares no memory with d.
func (s *Snapshot) Seal(d *Delta) (*Snapshot, error) {
	if s.only != nil || s.bare {
		return nil, fmt.Errorf("%w: sealing needs a snapshot of every table, with origins", ErrInvalid)
	}
	d.sealed = false
	if d.Version == 0 {
		d.Version = s.version + 1
	}
	seen := make(map[string]bool, len(d.Tables))
	for i := range d.Tables {
		td := &d.Tables[i]
		if seen[td.Name] {
			return nil, fmt.Errorf("%w: table %q is listed twice", ErrInvalid, td.Name)
		}
		seen[td.Name] = true
		td.originsSum = 0
		if err := cmp.Or(td.checkTake(), td.locate(s.tables.get(td.Name))); err != nil {
			return nil, fmt.Errorf("%w: table %q: %w", ErrInvalid, td.Name, err)
		}
	}
	next, err := s.next(d)
	if err != nil {
		return nil, err
	}
	for i := range d.Tables {
		if t := next.tables.get(d.Tables[i].Name); t != nil {
			d.Tables[i].digest, d.Tables[i].originsSum = t.digest, t.origins.sum
		}
	}
	d.digest, d.sealed = next.Digest(), true
	if len(d.Facts) > 0 {
		d.factsSum = next.facts.sum
	}
	return next, nil
}

// Apply applies sealed deltas in order, checking the digest after each. On an
// error it returns no snapshot. The snapshot shares no memory with the deltas.
func (s *Snapshot) Apply(deltas ...*Delta) (*Snapshot, error) {
	for _, d := range deltas {
		if !d.sealed {
			return nil, fmt.Errorf("%w: version %d is not sealed", ErrInvalid, d.Version)
		}
		next, err := s.next(d)
		switch {
		case errors.Is(err, ErrInvalid):
			// It was valid where it was sealed, so either it or this copy differs.
			return nil, fmt.Errorf("%w at version %d: %w", ErrDigest, d.Version, err)
		case err != nil:
			return nil, err
		case next.Digest() != d.digest:
			return nil, fmt.Errorf("%w at version %d: built %016x, want %016x", ErrDigest, d.Version, next.Digest(), d.digest)
		}
		s = next
	}
	return s, nil
}

func (s *Snapshot) next(d *Delta) (*Snapshot, error) {
	if d.Version != s.version+1 {
		return nil, fmt.Errorf("%w: version %d cannot follow %d", ErrVersion, d.Version, s.version)
	}
	servers, err := s.servers.with(d.Servers, d.Retire)
	if err != nil {
		return nil, err
	}
	put := make([]*Table, 0, 4)
	var drop []string
	for i := range d.Tables {
		switch td := &d.Tables[i]; {
		case td.Drop && td.Settings == nil && len(td.Put) == 0:
			drop = append(drop, td.Name)
		case !s.Follows(td.Name):
			put = append(put, skippedTable(td.Name, td.digest))
		default:
			t, err := s.base(td).apply(td, servers, s.bare, s.yield)
			if err != nil {
				return nil, fmt.Errorf("table %q: %w", td.Name, err)
			}
			if d.sealed && t.origins.sum != td.originsSum {
				return nil, fmt.Errorf("%w at version %d: the content and URIs of table %q", ErrDigest, d.Version, td.Name)
			}
			put = append(put, t)
		}
	}
	facts := s.facts
	if len(d.Facts) > 0 && !s.bare {
		if facts, err = facts.with(d.Facts); err != nil {
			return nil, err
		}
		if d.sealed && facts.sum != d.factsSum {
			return nil, fmt.Errorf("%w at version %d: the store's facts", ErrDigest, d.Version)
		}
	}
	return &Snapshot{version: d.Version, servers: servers, tables: s.tables.with(put, drop), facts: facts, only: s.only, bare: s.bare, yield: s.yield}, nil
}
