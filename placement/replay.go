package placement

import (
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"
)

// Replay is [Snapshot.Apply] for a long log, on up to so many cores. It checks each table after each delta, but makes
// no snapshot of the versions in between, and checks the facts and the whole only where it does make one.
//
// Internal use only.
func (s *Snapshot) Replay(cores int, deltas []*Delta) (_ *Snapshot, err error) {
	for len(deltas) > 0 && err == nil {
		n := slices.IndexFunc(deltas, (*Delta).tiesTables)
		switch {
		case n == 0 || s.only != nil || s.bare:
			n = 1
			s, err = s.Apply(deltas[0])
		case n < 0:
			n = len(deltas)
			fallthrough
		default:
			s, err = s.replayByTable(cores, deltas[:n])
		}
		deltas = deltas[n:]
	}
	return s, err
}

// tiesTables reports whether d does more than edit tables, each by itself, and facts.
func (d *Delta) tiesTables() bool {
	return !d.sealed || len(d.Servers)+len(d.Retire) > 0 || slices.ContainsFunc(d.Tables, func(td TableDelta) bool { return td.Drop || td.Take })
}

// tableEdit is one delta's part for one table.
type tableEdit struct {
	*TableDelta
	version Version
}

func (s *Snapshot) replayByTable(cores int, deltas []*Delta) (*Snapshot, error) {
	next := *s
	byTable := map[string][]tableEdit{}
	var facts []Fact
	factsSum := s.facts.sum
	for _, d := range deltas {
		if d.Version != next.version+1 {
			return nil, fmt.Errorf("%w: version %d cannot follow %d", ErrVersion, d.Version, next.version)
		}
		next.version = d.Version
		for i := range d.Tables {
			td := &d.Tables[i]
			byTable[td.Name] = append(byTable[td.Name], tableEdit{td, d.Version})
		}
		if len(d.Facts) > 0 {
			facts, factsSum = append(facts, d.Facts...), d.factsSum
		}
	}

	var work errgroup.Group
	work.SetLimit(cores)
	work.Go(func() (err error) {
		if next.facts, err = s.facts.with(facts); err != nil || next.facts.sum != factsSum {
			return fmt.Errorf("%w by version %d: the store's facts", ErrDigest, next.version)
		}
		return nil
	})
	tables := make([]*Table, len(byTable))
	free := tables
	for name, edits := range byTable {
		own := &free[0]
		free = free[1:]
		work.Go(func() (err error) {
			*own, err = s.replayTable(s.tables.get(name), edits)
			return err
		})
	}
	if err := work.Wait(); err != nil {
		return nil, err
	}

	next.tables = s.tables.with(tables, nil)
	if want := deltas[len(deltas)-1].digest; next.Digest() != want {
		return nil, fmt.Errorf("%w at version %d: built %016x, want %016x", ErrDigest, next.version, next.Digest(), want)
	}
	return &next, nil
}

func (s *Snapshot) replayTable(t *Table, edits []tableEdit) (_ *Table, err error) {
	for _, e := range edits {
		if t, err = t.apply(e.TableDelta, s.servers, false, s.yield); err != nil {
			return nil, fmt.Errorf("%w at version %d: table %q: %w", ErrDigest, e.version, e.Name, err)
		}
		if t.digest != e.digest || t.origins.sum != e.originsSum {
			return nil, fmt.Errorf("%w at version %d: table %q", ErrDigest, e.version, e.Name)
		}
	}
	return t, nil
}
