package split

// This file rewrites a statement so that DuckDB finds the types that PostgreSQL would give its parameters. The result is never run.

import (
	"maps"
	"slices"

	"github.com/tidemark/tidemark/internal/sql/syntax"
)

// pairwise spells out the comparisons in BETWEEN and between rows.
// DuckDB would give all three sides of the first one type, and take a parameter in a row for text.
func pairwise(n syntax.Node) syntax.Node {
	n = n.Map(pairwise)
	var left syntax.Node
	var rights []syntax.Node
	switch children := n.Children("children"); {
	case n.Class() == "BETWEEN" && n.Child("input").Parameter() > 0 && syntax.Has(n.Child("lower"), isClass("COLUMN_REF")):
		left, rights = n.Child("lower"), []syntax.Node{n.Child("input"), n.Child("upper")} // The first comparison gives the type.
	case n.Class() == "BETWEEN":
		left, rights = n.Child("input"), []syntax.Node{n.Child("lower"), n.Child("upper")}
	case n.Class() == "COMPARISON" && isRow(n.Child("left")):
		left, rights = n.Child("left"), []syntax.Node{n.Child("right")}
	case (n.Type() == "COMPARE_IN" || n.Type() == "COMPARE_NOT_IN") && isRow(children[0]):
		left, rights = children[0], children[1:]
	}
	// Each pair copies the left side, and with it the places of its parameters.
	if !syntax.Has(syntax.List(append(rights, left)...), isClass("PARAMETER")) ||
		len(rights) > 1 && syntax.Size(left) > mostCopied || len(rights) > 2 && syntax.Has(left, isClass("PARAMETER")) {
		return n
	}
	var pairs []syntax.Node
	for _, right := range rights {
		pairs = appendPairs(pairs, left, right)
	}
	return syntax.And(pairs).As(n.Text("alias"))
}

// mostCopied is the size of about ten columns in a tree.
const mostCopied = 4 << 10

func isRow(n syntax.Node) bool { return n.Function() == "row" && n.Len("arguments") > 0 }

func appendPairs(pairs []syntax.Node, left, right syntax.Node) []syntax.Node {
	if !isRow(left) || !isRow(right) || left.Len("arguments") != right.Len("arguments") {
		return append(pairs, syntax.Node{"class": "COMPARISON", "type": "COMPARE_EQUAL", "left": left, "right": right})
	}
	others := right.Arguments()
	for i, field := range left.Arguments() {
		pairs = appendPairs(pairs, field, others[i])
	}
	return pairs
}

// readFirst has fields of a tree in the order in which PostgreSQL reads them. The order of the others is taken not to matter.
var readFirst = []string{
	"cte_map", "from_table", "left", "right", "condition", "select_list", "where_clause", "having", "modifiers", "subquery", "when_expr",
}

// firstPlaces notes that of each parameter: the cast or the joining of text around it, or else itself.
func firstPlaces(value any, places map[int]syntax.Node) {
	syntax.Walk(value, func(n syntax.Node) bool {
		number := n.Parameter()
		if n.Class() == "CAST" {
			number = n.Child("child").Parameter()
		}
		if number > 0 && places[number] == nil {
			places[number] = n
		}
		for _, operand := range n.Arguments() {
			if number := operand.Parameter(); number > 0 && places[number] == nil && joinsText(n) {
				places[number] = n
			}
		}
		fields := slices.DeleteFunc(slices.Sorted(maps.Keys(n)), func(field string) bool { return slices.Contains(readFirst, field) })
		for _, field := range slices.Concat(readFirst, fields) {
			firstPlaces(n[field], places)
		}
		return false
	})
}

func joinsText(n syntax.Node) bool {
	return slices.Contains([]string{"||", "concat", "concat_ws"}, n.Function())
}

// withFirstCasts makes a parameter a date in all its places if its first, as it was written, is $1::DATE, and likewise for times.
func withFirstCasts(query syntax.Node, places map[int]syntax.Node) syntax.Node {
	var cast func(syntax.Node) syntax.Node
	cast = func(n syntax.Node) syntax.Node {
		switch first := places[n.Parameter()]; {
		case n.Class() == "CAST" && n.Child("child").Parameter() > 0: // If its casts differ, it still gets no type.
			return n
		case first.TimeCast() != "" && first.TimeCast() != "INTERVAL" && !first.Is("try_cast"):
			return first.As(n.Text("alias"))
		}
		return n.Map(cast)
	}
	return cast(query)
}

// withoutLaterCasts takes each parameter out of its casts to a type with no zone, unless its first place is one. It returns their numbers.
// One that is joined to text anywhere is left, since it must stay there as it came.
func withoutLaterCasts(query, written syntax.Node, places map[int]syntax.Node) (_ syntax.Node, numbers []int) {
	dropsZone := func(n syntax.Node) bool {
		return n.TimeCast() == "DATE" || n.TimeCast() == "TIMESTAMP" // DuckDB cannot cast an instant to a TIME.
	}
	joined := map[int]bool{}
	syntax.Walk(written, func(n syntax.Node) bool {
		if joinsText(n) || n.Function() == "format" || n.Function() == "printf" {
			for _, operand := range n.Arguments() {
				joined[operand.Parameter()] = true
			}
		}
		return true
	})
	var take func(syntax.Node) syntax.Node
	take = func(n syntax.Node) syntax.Node {
		if number := n.Child("child").Parameter(); number > 0 && !joined[number] && dropsZone(n) && !dropsZone(places[number]) && !places[number].Is("try_cast") {
			numbers = append(numbers, number)
			return n.With(syntax.Node{"child": syntax.Null()})
		}
		return n.Map(take)
	}
	query = take(query)
	return query, numbers
}
