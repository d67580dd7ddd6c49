package split

// This file sends the keys of a join's smaller side to the servers of its larger one. They travel as a sieve, which has
// one bit set for each key's hash. A row whose own bit is not set can match none of them, so it stays on its server.
// The last step still makes the join, so a row that passes by chance costs only time.

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/schema"
	"github.com/tidemark/tidemark/internal/sql/syntax"
)

// match says that a part's row counts only if its column equals that of some row of another part.
type match struct {
	column, theirs duck.Column
	other          *Part
}

// fetched are the parts that have the rows of one SELECT's tables.
type fetched struct {
	query syntax.Node
	parts map[*meaning]*Part
}

// outerField gives a subquery of a WHERE the parts of the SELECT around it. DuckDB does not read it.
const outerField = own + "outer"

// MarshalJSON leaves them out of what is printed or compared.
func (*fetched) MarshalJSON() ([]byte, error) { return []byte("null"), nil }

// column returns the part and the column that an expression surely is, in a FROM whose joins all keep that table.
func (s *fetched) column(from, n syntax.Node) (*Part, duck.Column) {
	path := n.Names("column_names")
	for _, source := range keptSources(from) {
		part := s.parts[meaningOf(source)]
		if part == nil || len(path) == 0 || len(path) > 2 || len(path) == 2 && path[0] != duck.Fold(aliasOf(source)) {
			continue
		}
		column, has := part.Table.Column(path[len(path)-1])
		if has && len(ownConditions(syntax.Node{"from_table": from, "where_clause": n}, source)) > 0 {
			return part, column
		}
	}
	return nil, duck.Column{}
}

// mayMean reports whether a name could be the SELECT's own, and not one of a query around it.
func (s *fetched) mayMean(n syntax.Node) bool {
	path := n.Names("column_names")
	if len(path) == 0 {
		return true
	}
	hasIt := func(source syntax.Node) bool {
		t := meaningOf(source).table
		if t == nil || duck.Fold(aliasOf(source)) == path[0] {
			return true
		}
		_, has := t.Column(path[0])
		return has
	}
	return slices.ContainsFunc(leaves(s.query.Child("from_table")), hasIt) ||
		slices.ContainsFunc(s.query.Children("select_list"), func(item syntax.Node) bool { return duck.Fold(item.Text("alias")) == path[0] })
}

// noteMatches finds the equalities that each of the SELECT's rows meets. Only the new parts, which nothing else reads, may lose rows.
func (s *fetched) noteMatches(isNew func(*Part) bool) {
	note := func(part *Part, column duck.Column, other *Part, theirs duck.Column) {
		if part != nil && other != nil && part != other && isNew(part) && hashedAs(column.Type) != "" && hashedAs(column.Type) == hashedAs(theirs.Type) {
			part.matches = append(part.matches, match{column, theirs, other})
		}
	}
	pair := func(leftFrom, left, rightFrom, right syntax.Node) {
		part, column := s.column(leftFrom, left)
		other, theirs := s.column(rightFrom, right)
		note(part, column, other, theirs)
		note(other, theirs, part, column)
	}
	var within func(join syntax.Node)
	within = func(join syntax.Node) {
		if join.Type() != "JOIN" {
			return
		}
		if keeps(join, "left") && keeps(join, "right") {
			for left, right := range equalities(join.Child("condition")) {
				pair(join, left, join, right)
			}
			for _, name := range join.Names("using_columns") {
				pair(join.Child("left"), syntax.Column(name), join.Child("right"), syntax.Column(name))
			}
		}
		for _, side := range []string{"left", "right"} {
			if keeps(join, side) {
				within(join.Child(side))
			}
		}
	}
	from := s.query.Child("from_table")
	within(from)
	outer, _ := s.query[outerField].(*fetched)
	for left, right := range equalities(s.query.Child("where_clause")) {
		pair(from, left, from, right)
		for _, names := range [][2]syntax.Node{{left, right}, {right, left}} {
			if outer != nil && !s.mayMean(names[1]) {
				part, column := s.column(from, names[0])
				other, theirs := outer.column(outer.query.Child("from_table"), names[1])
				note(part, column, other, theirs)
			}
		}
	}
}

// equalities yields the two sides of each = that a condition needs.
func equalities(condition syntax.Node) func(yield func(left, right syntax.Node) bool) {
	return func(yield func(left, right syntax.Node) bool) {
		for _, c := range syntax.Conditions(condition) {
			if c.Type() == "COMPARE_EQUAL" && !yield(c.Child("left"), c.Child("right")) {
				return
			}
		}
	}
}

// lend returns a condition whose subqueries know these parts.
func (s *fetched) lend(n syntax.Node) syntax.Node {
	switch {
	case n.IsQuery():
		return n.With(syntax.Node{outerField: s})
	case n.Text("subquery_type") == "EXISTS" && isBareStar(n.Subquery()): // Its star would fetch every column.
		n = n.With(syntax.Node{"subquery": n.Child("subquery").With(syntax.Node{"node": n.Subquery().With(syntax.Node{"select_list": syntax.List(syntax.Integer(1))})})})
	case n.Class() == "LAMBDA": // Its parameter could hide a column.
		return n
	}
	return n.Map(s.lend)
}

// isBareStar reports whether a query is SELECT *, with no clause after WHERE.
func isBareStar(query syntax.Node) bool {
	items := query.Children("select_list")
	return len(items) == 1 && items[0].Class() == "STAR" && items[0].SaysOnly("class", "type") &&
		query.Len("modifiers")+query.Len("group_expressions")+query.Len("group_sets") == 0 && !groupsByAll(query) && query.Child("having") == nil && query.Child("qualify") == nil
}

// hashedAs returns a type that holds each of another's values, and in which equal ones have one hash. It is "" if none is known.
func hashedAs(kind string) string {
	switch {
	case schema.IsInteger(kind) && kind != "UBIGINT":
		return "BIGINT"
	case slices.Contains([]string{"UBIGINT", "VARCHAR", "UUID", "DATE"}, kind):
		return kind
	}
	return ""
}

// Matches returns the parts by whose rows [Part.Sieved] can leave out some of this one's.
func (part *Part) Matches() (others []*Part) {
	for _, m := range part.matches {
		others = append(others, m.other)
	}
	return others
}

// bitsPerKey lets about one in so many of the other rows pass.
const bitsPerKey = 64

// Sieved returns the part with a sieve from each of its matches that is filled, in up to about room more bytes of SQL.
func (part *Part) Sieved(ctx context.Context, conn *duck.Conn, isFilled func(*Part) bool, room int) (*Part, error) {
	type counted struct {
		match
		keys int
	}
	var sieves []counted
	for _, m := range part.matches {
		if !isFilled(m.other) {
			continue
		}
		row, err := conn.Row(ctx, fmt.Sprintf("SELECT approx_count_distinct(%s)::VARCHAR FROM %s", duck.Name(m.theirs.Name), duck.Name(m.other.Into)))
		if err != nil {
			return nil, err
		}
		keys, _ := strconv.Atoi(row[0]) // It is a count.
		sieves = append(sieves, counted{m, keys})
	}
	slices.SortStableFunc(sieves, func(a, b counted) int { return a.keys - b.keys })
	var tests []string
	left := room * 6 // bits, in base64
	for i, s := range sieves {
		bits := min(bitsPerKey*(s.keys+1), left/(len(sieves)-i)) &^ 7
		if bits <= s.keys { // Most rows would pass.
			continue
		}
		left -= bits
		bit := func(column duck.Column) string {
			return fmt.Sprintf("(hash(%s::%s) %% %d)::INTEGER", duck.Name(column.Name), hashedAs(column.Type), bits)
		}
		row, err := conn.Row(ctx, fmt.Sprintf("SELECT to_base64(bitstring_agg(%s, 0, %d)::BLOB) FROM %s", bit(s.theirs), bits-1, duck.Name(s.other.Into)))
		if err != nil {
			return nil, err
		}
		// With no rows there are no bits.
		test := "false"
		if row[0] != "" {
			test = fmt.Sprintf("get_bit(from_base64(%s)::BIT, %s) = 1", duck.Text(row[0]), bit(s.column))
		}
		tests = append(tests, test)
	}
	if len(tests) == 0 {
		return part, nil
	}
	return part.with(fmt.Sprintf("FROM (%s) WHERE %s", part.SQL, strings.Join(tests, " AND ")), part.Into), nil
}
