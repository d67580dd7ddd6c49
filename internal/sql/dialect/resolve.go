package dialect

// This file finds what a name in an expression means, and writes it so that DuckDB can find nothing else.
//
// A name means what PostgreSQL finds for it. Only if that is nothing do DuckDB's readings count: another case, a field, or an item's alias.
// It is sent as it was written if nothing else in reach has that name in any case, and otherwise with its source's.
// If that too could be mistaken, the statement is rewritten again with a made-up name for every source.

import (
	"slices"
	"strings"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/syntax"
)

// matcher says whether two names are the same.
type matcher func(a, b string) bool

func exactly(a, b string) bool { return a == b }

func inAnyCase(a, b string) bool { return len(a) == len(b) && duck.Fold(a) == duck.Fold(b) }

// meaning is what a name stands for: a column, or else a source's whole row.
type meaning struct {
	at     *scope
	column *column
	// source is set if the name gives one.
	source *relation
	// rest is the part of the path after that: the column's name and its fields.
	rest []string
	// isAmbiguous says that another source has such a column too, so that DuckDB must reject the name.
	isAmbiguous bool
}

func (s *scope) columnMeant(path []string, same matcher) (_ meaning, ok bool) {
	at := s.all.index(path[0], same)
	if at < 0 {
		return meaning{}, false
	}
	found := &s.all.columns[at]
	isOther := func(c column) bool { return same(c.name, path[0]) && !c.isBeside(*found) }
	return meaning{at: s, column: found, rest: path, isAmbiguous: slices.ContainsFunc(s.all.columns[at+1:], isOther)}, true
}

// sourceMeant takes a path that begins with a source's name. In an open source, it finds no column.
func (s *scope) sourceMeant(path []string, same matcher) (_ meaning, ok bool) {
	m := meaning{at: s, source: s.source(path[0], same), rest: path[1:]}
	if m.source == nil || len(m.rest) == 0 {
		return m, m.source != nil
	}
	if at := m.source.best(m.rest[0]); at >= 0 && same(m.source.columns[at].name, m.rest[0]) {
		m.column = &m.source.columns[at]
	}
	return m, m.column != nil || m.source.open
}

// strictly finds what PostgreSQL would. A lone name is a column at any depth before it is a source, and a.b is always a source's column.
func (s *scope) strictly(path []string) (_ meaning, ok bool) {
	if len(path) == 3 && path[0] == "public" {
		path = path[1:]
	}
	for at := s; at != nil && len(path) == 1; at = at.outer {
		if at.isUnseen {
			continue
		}
		if m, ok := at.columnMeant(path, exactly); ok || at.all.open {
			return m, ok
		}
	}
	for at := s; at != nil && len(path) <= 2; at = at.outer {
		if !at.isUnseen && at.source(path[0], exactly) != nil {
			if len(path) == 1 && at.all.index(path[0], inAnyCase) >= 0 {
				break // A table "page" may well have a column "Page", and hardly anything takes a whole row.
			}
			return at.sourceMeant(path, exactly)
		}
	}
	return meaning{}, false
}

// loosely finds what DuckDB would, but for an alias. If it reaches columns that are not known, the meaning has only their scope.
func (s *scope) loosely(path []string) (_ meaning, ok bool) {
	for at := s; at != nil; at = at.outer {
		if m, ok := at.sourceMeant(path, inAnyCase); ok && len(path) > 1 {
			return m, true
		}
		if len(path) > 2 && at.all.index(path[0], inAnyCase) < 0 && slices.Contains(schemas, duck.Fold(path[0])) {
			if m, ok := at.sourceMeant(path[1:], inAnyCase); ok {
				return m, true
			}
		}
		for _, same := range []matcher{exactly, inAnyCase} {
			if m, ok := at.columnMeant(path, same); ok {
				return m, true
			}
		}
		if at.all.open {
			return meaning{at: at}, true
		}
		if m, ok := at.sourceMeant(path, inAnyCase); ok {
			return m, true
		}
	}
	return meaning{}, false
}

var schemas = []string{"public", "main", "pg_catalog", "information_schema"}

// mayMeanNearer reports whether a name that was found in some scope is also in a nearer one, which PostgreSQL may or may not see.
func (s *scope) mayMeanNearer(path []string, at *scope) bool {
	for ; s != at; s = s.outer {
		if s.mayBeSeen && (len(path) == 1 && s.all.index(path[0], exactly) >= 0 || s.source(path[0], exactly) != nil) {
			return true
		}
	}
	return false
}

// meaningOf returns false for a name that is neither a column nor a source.
func (s *scope) meaningOf(n syntax.Node) (_ meaning, ok bool) {
	path := spelling(n, "column_names")
	if at, written := n[placeField].(int); written {
		return meaning{at: s, column: &s.all.columns[at], rest: path}, true
	}
	if m, ok := s.strictly(path); ok {
		return m, true
	}
	return s.loosely(path)
}

// placeField is for a column that stands for part of a *. It has its place in [scope.all], since its name may be another's too.
const placeField = "tidemark_place"

// keywordKinds has those of the words that are parsed as columns.
var keywordKinds = map[string]kind{"current_timestamp": instantKind, "current_date": dateKind, "localtimestamp": timestampKind}

func (r *rewriter) column(n syntax.Node, in *scope) value {
	m, found := in.meaningOf(n)
	path := spelling(n, "column_names")
	if word, isBare := bareKeyword(path[0]); isBare {
		if m.column != nil {
			return r.refuse(word+" beside a column of that name", `write "`+word+`" for the column`)
		}
		n = syntax.Column(word)
	}
	name := duck.Fold(path[0])
	if item := in.aliases[name]; item != nil && m.at == in && m.source == nil && in.ungrouped != nil && in.ungrouped(name) {
		return r.withAliased(r.field(n, item, path[1:]), in)
	}
	if found && in.mayMeanNearer(path, m.at) {
		return r.refuse("an outer query's "+path[0]+" inside a join that has an alias", "put its table's name before it, and give each table its own")
	}
	if found {
		return r.reference(n, m, in)
	}
	for s := in; s != nil; s = s.outer {
		if item := s.aliases[name]; item != nil {
			return r.withAliased(r.field(n, item, path[1:]), in)
		}
	}
	if syntax.SessionKeyword(n) != "" {
		return typed(n, textKind)
	}
	return typed(n, keywordKinds[name])
}

// reference writes a name whose meaning has been found.
func (r *rewriter) reference(n syntax.Node, m meaning, in *scope) value {
	switch {
	case m.column == nil && m.source == nil:
		return typed(n, unknownKind)
	case m.column == nil && len(m.rest) > 0:
		return typed(r.qualified(m.source.sent, m.rest, m.at, in), unknownKind)
	case m.column == nil:
		r.carries = false
		row := typed(r.qualified(m.source.sent, nil, m.at, in), wholeRowKind)
		row.items = relation{columns: m.source.columns}.values()
		return row
	}
	c, fields := *m.column, m.rest[1:]
	n = n.With(nil)
	delete(n, placeField)
	r.checkReachable(c, m.at)
	switch {
	case m.source == nil && (m.isAmbiguous || len(m.at.sources) == 0 || !c.isConverted && !in.couldMistake(c, m.at)):
	case c.sides == nil:
		n = n.With(r.qualified(c.source, m.rest, m.at, in)) // It keeps any mark that the scan has put on it.
	case len(fields) == 0:
		return r.merged(c, m.at, in)
	}
	v := r.field(n, c.kind, fields)
	// Groups take hidden columns away from a subquery.
	if len(fields) == 0 && c.carried != nil && (m.at == in || !m.at.isGrouped) {
		return r.withCarried(v, c, func(name string) syntax.Node {
			if c.source == "" && m.at == in {
				return syntax.Column(name)
			}
			return r.qualified(c.source, []string{name}, m.at, in) // Each use of a WITH query has the same hidden names.
		})
	}
	return v
}

// couldMistake reports whether DuckDB could take the bare name of a column, which is in some scope, for anything else.
func (s *scope) couldMistake(c column, at *scope) bool {
	for ; ; s = s.outer {
		isOther := func(other column) bool { return inAnyCase(other.name, c.name) && (s != at || !other.isBeside(c)) }
		if slices.ContainsFunc(s.all.columns, isOther) || slices.ContainsFunc(s.outputs.named(c.name), func(o *output) bool { return !o.is(c, at) }) {
			return true
		}
		if s == at {
			return false
		}
		if s.all.open || s.source(c.name, inAnyCase) != nil {
			return true
		}
	}
}

// qualified puts the name of a source, which is in some scope, before a path.
func (r *rewriter) qualified(source string, path []string, at, in *scope) syntax.Node {
	r.renames = r.renames || source == "" || slices.ContainsFunc(at.sources, func(rel relation) bool { return rel.sent != source && inAnyCase(rel.sent, source) })
	for s := in; s != at; s = s.outer {
		r.renames = r.renames || s.source(source, inAnyCase) != nil || s.all.index(source, inAnyCase) >= 0 || len(s.outputs.named(source)) > 0
	}
	return syntax.Column(append([]string{source}, path...)...)
}

// merged writes out a column that USING has made of two.
func (r *rewriter) merged(c column, at, in *scope) value {
	if c.sides == nil {
		return r.field(r.qualified(c.source, []string{c.name}, at, in), c.kind, nil)
	}
	sides := make([]value, len(c.sides))
	for i, side := range c.sides {
		if sides[i] = r.merged(side, at, in); c.kind().is(number | moment) {
			sides[i] = r.to(c.kind(), sides[i])
		}
	}
	if len(sides) == 1 {
		return sides[0]
	}
	return r.sql("coalesce($1, $2)", sides...).as(c.kind())
}

// checkReachable refuses a column that no name gives in DuckDB. Of those in one source that differ only in case, it takes the first,
// and calls the second of some name x_1.
func (r *rewriter) checkReachable(c column, at *scope) {
	stem, twins := c.name[:max(0, strings.LastIndex(c.name, "_"))], 0
	for _, rel := range at.sources {
		if rel.sent != c.source || c.sides != nil {
			continue
		}
		for _, other := range rel.columns {
			if other.name == c.name {
				break
			}
			if inAnyCase(other.name, c.name) {
				r.refuse("a use of columns whose names differ only in case", "rename one")
			}
			if inAnyCase(other.name, stem) {
				twins++
			}
		}
	}
	if twins > 1 && strings.Trim(c.name[len(stem):], "_0123456789") == "" {
		r.refuse("a use of "+c.name+" after two columns called "+stem, "rename one")
	}
}

// withAliased gives a use of an item's alias that item's full form.
func (r *rewriter) withAliased(v value, s *scope) value {
	item, ok := s.aliased[strings.Join(v.node.Names("column_names"), ".")]
	if !ok || item.formula == nil && item.full == nil || !r.isRepeatable(item) {
		return v
	}
	return v.inFull(func() *formula { return r.fullOf(item) })
}

// field returns a reference, with the kind that is reached through the fields of a column.
func (r *rewriter) field(n syntax.Node, of func() kind, path []string) value {
	v := value{node: n, kind: of, size: nodeSize}
	for _, name := range path {
		v.kind = r.sql("$1[$2]", v, quoted(name)).kind
	}
	return v
}
