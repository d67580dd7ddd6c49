package split

// Many of PostgreSQL's drivers ask what a statement takes and gives each time that they run it. This file keeps the answers.

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/sql/syntax"
)

// mostDescribedBytes bounds the SQL, the parameters and the result of a description that is kept.
const mostDescribedBytes = 16 << 10

type description struct {
	tables foundTables
	result any
	// If Adapt changed the statement, these are what it was given, and a hash of what it gave. That depends on the session.
	unadapted syntax.Node
	adapted   [sha256.Size]byte
}

// foundTables has tables by the names that found them.
type foundTables map[string]*Table

// again returns the tables that the names now find, or nil if any would be planned for in another way.
func (found foundTables) again(find func(name string) (*Table, error)) foundTables {
	current := foundTables{}
	for name, was := range found {
		now, err := find(name)
		if err != nil || now.Name != was.Name || !now.Equal(&was.Table) || now.Everywhere != was.Everywhere || !slices.Equal(now.Streams, was.Streams) {
			return nil
		}
		current[name] = now
	}
	return current
}

// describeOnce calls describe, unless it has done so for the same statement and tables.
func describeOnce[T any](p *planner, describe func() []T) ([]T, error) {
	s := p.statement
	parameters := syntax.Node{"all": syntax.List(s.Parameters...)}
	if s.Plans == nil || len(s.SQL)+syntax.Size(parameters) > mostDescribedBytes {
		result := describe()
		return result, p.err
	}
	key := sha256.Sum256(fmt.Appendf(nil, "%T %q %s %s", describe, s.SQL, s.reading(), parameters.Key()))
	if known, ok := s.Plans.descriptions.Get(key); ok && known.tables.again(s.Find) != nil && known.isAdaptedAlike(s.Adapt) {
		return slices.Clone(known.result.([]T)), nil
	}
	result := describe()
	kept := description{tables: p.found, result: slices.Clone(result)}
	if adapted := p.adapted.Key(); adapted != p.unadapted.Key() {
		kept.unadapted, kept.adapted = p.unadapted, sha256.Sum256([]byte(adapted))
	}
	if p.err == nil && !p.personal && len(fmt.Sprint(result)) <= mostDescribedBytes && syntax.Size(kept.unadapted) <= mostTreeBytes/2 {
		s.Plans.descriptions.Add(key, kept)
	}
	return result, p.err
}

func (d description) isAdaptedAlike(adapt func(syntax.Node) (syntax.Node, error)) bool {
	if d.unadapted == nil || adapt == nil {
		return d.unadapted == nil
	}
	adapted, err := adapt(d.unadapted)
	return err == nil && sha256.Sum256([]byte(adapted.Key())) == d.adapted
}
