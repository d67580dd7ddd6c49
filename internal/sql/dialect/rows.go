package dialect

// This file counts a source's whole rows, as in count(t.*). DuckDB leaves out a row whose columns are all NULL, and PostgreSQL only one that an outer join has made up.

import (
	"slices"
	"strings"

	"github.com/tidemark/tidemark/internal/sql/syntax"
)

// isWholeRow reports whether n is t.* and no more. Unless that is a selected item, PostgreSQL takes it for one value.
func isWholeRow(n syntax.Node) bool {
	return n.Class() == "STAR" && n.Text("relation_name") != "" && n.SaysOnly("class", "type", "relation_name")
}

func countsWholeRows(n syntax.Node) bool {
	return n.Function() == "count" && n.Len("arguments") == 1 && isWholeRow(n.Arguments()[0])
}

// presence returns something that is NULL just where a source's row was made up.
func (r *rewriter) presence(count syntax.Node, s *scope) value {
	name := count.Arguments()[0].Text("relation_name")
	rel := s.starredSource(name)
	switch {
	case rel == nil || count.Is("distinct") || rel.isOptional && rel.witness == "":
		return r.refuse("this count of whole rows", "count one of their columns, or *")
	case rel.isOptional:
		return r.column(syntax.Column(rel.sent, rel.witness), s)
	}
	return whole(1)
}

// noteOptional marks the sources of which a join may make up rows. s has just its two sides, of which the left has so many sources.
func (s *scope) noteOptional(join syntax.Node, left int) {
	optional := map[string][]relation{"LEFT": s.sources[left:], "RIGHT": s.sources[:left], "FULL": s.sources}[join.Text("join_type")]
	for i := range optional {
		if rel := &optional[i]; !rel.isOptional {
			if rel.isOptional = true; join.Text("join_type") != "FULL" {
				rel.witness = s.compared(join, rel)
			}
		}
	}
}

// compared returns a column of a source that no row can join without, or "".
func (s *scope) compared(join syntax.Node, rel *relation) string {
	for _, name := range spelling(join, "using_columns") {
		if at := rel.best(name); at >= 0 && len(s.sources) == 2 {
			return rel.columns[at].name
		}
	}
	for _, condition := range syntax.Conditions(join.Child("condition")) {
		for _, name := range neededBy(condition) {
			if m, _ := s.meaningOf(name); m.at == s && m.column != nil && m.column.sides == nil && m.column.source == rel.sent {
				return m.column.name
			}
		}
	}
	return ""
}

// passesNull has calls whose result is NULL if any argument is.
var passesNull = []string{"+", "-", "*", "/", "%", "~~", "~~*", "lower", "upper", "trim", "date_trunc", "timezone", "to_char", extractName, calledPrefix + "date"}

// neededBy returns columns of which none can be NULL if an expression is true.
func neededBy(n syntax.Node) []syntax.Node {
	if n.Type() == "COMPARE_BETWEEN" { // Only as a whole condition: it can be false with a NULL bound.
		return slices.Concat(passedOnBy(n.Child("input")), passedOnBy(n.Child("lower")), passedOnBy(n.Child("upper")))
	}
	return passedOnBy(n)
}

// passedOnBy returns columns that make an expression NULL if they are.
func passedOnBy(n syntax.Node) (columns []syntax.Node) {
	var operands []syntax.Node
	switch {
	case n.Class() == "COLUMN_REF":
		return []syntax.Node{n}
	case n.Class() == "CAST":
		operands = []syntax.Node{n.Child("child")}
	case n.Class() == "COMPARISON" && !strings.Contains(n.Type(), "DISTINCT"):
		operands = []syntax.Node{n.Child("left"), n.Child("right")}
	case slices.Contains(passesNull, n.Function()):
		operands = n.Arguments()
	}
	for _, operand := range operands {
		columns = append(columns, passedOnBy(operand)...)
	}
	return columns
}
