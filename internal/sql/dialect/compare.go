package dialect

// This file rewrites comparisons. It leaves a column bare wherever it can, since only such a condition prunes.

import (
	"slices"
	"strings"

	"github.com/tidemark/tidemark/internal/sql/syntax"
)

func (v value) isRow() bool { return v.node.Function() == "row" && len(v.items) > 0 }

// isRecord reports whether PostgreSQL takes it for a row, and not for a struct. It has no other.
func (v value) isRecord() bool {
	return v.isRow() || v.node.Class() == "COLUMN_REF" && v.kind() == wholeRowKind
}

func areRows(values ...value) bool {
	for _, v := range values {
		if !v.isRow() || len(v.items) != len(values[0].items) {
			return false
		}
	}
	return true
}

// comparable returns two operands as PostgreSQL compares them. A real meets any other number as a double.
func (r *rewriter) comparable(a, b value) (value, value) {
	if _, quoted := a.literal(); quoted {
		a = r.adopt(a, b.kind())
	}
	if _, quoted := b.literal(); quoted {
		b = r.adopt(b, a.kind())
	}
	for _, pair := range [][2]*value{{&a, &b}, {&b, &a}} {
		*pair[1] = r.roundedAs(*pair[0], *pair[1])
		if pair[0].is(float4) && pair[1].is(integer|numeric) {
			*pair[0] = r.to(doubleKind, *pair[0])
		}
	}
	return a, b
}

// soughtAmong is comparable for a value that meets items of some kind, which cannot be converted themselves.
func (r *rewriter) soughtAmong(v value, items kind) value {
	if v, _ = r.comparable(v, typed(syntax.Column("item"), items)); items.is(float4) && v.is(integer|numeric) {
		return r.to(doubleKind, v)
	}
	return v
}

func (r *rewriter) compare(operator string, a, b value) value {
	if areRows(a, b) {
		return r.compareRows(operator, a.items, b.items)
	}
	if a.isRow() && b.node.Class() == "SUBQUERY" {
		return r.refuse("a row that is compared with a subquery", "use IN, or compare each column")
	}
	a, b = r.comparable(a, b)
	if operator == "COMPARE_EQUAL" || operator == "COMPARE_NOTEQUAL" {
		a, b = sought(a, b), sought(b, a)
	}
	if v, ok := r.compareInFull(operator, a, b); ok {
		return v
	}
	return r.comparison(operator, r.keptWhole(r.matchable(a, b)), r.keptWhole(b))
}

func (r *rewriter) comparison(operator string, a, b value) value {
	return r.build(func(sides []syntax.Node) syntax.Node {
		return syntax.Node{"class": "COMPARISON", "type": operator, "left": sides[0], "right": sides[1]}
	}, a, b).as(booleanKind)
}

// compareRows is NULL where the answer depends on a NULL. DuckDB takes that for the largest value.
func (r *rewriter) compareRows(operator string, a, b []value) value {
	if len(a) == 1 {
		return r.compare(operator, a[0], b[0])
	}
	var pairs []value
	for i := range a {
		pairs = append(pairs, r.compare(operator, a[i], b[i]))
	}
	switch operator {
	case "COMPARE_EQUAL", "COMPARE_NOT_DISTINCT_FROM":
		return r.conjoin("AND", pairs)
	case "COMPARE_NOTEQUAL", "COMPARE_DISTINCT_FROM":
		return r.conjoin("OR", pairs)
	}
	decided := pairs[len(a)-1]
	for i := len(a) - 2; i >= 0; i-- {
		strict := r.compare(strings.TrimSuffix(operator, "OREQUALTO"), a[i], b[i])
		decided = r.sql("$1 OR $2 AND $3", strict, r.compare("COMPARE_EQUAL", a[i], b[i]), decided)
	}
	return decided.as(booleanKind)
}

func (r *rewriter) conjoin(word string, conditions []value) value {
	if len(conditions) == 1 {
		return conditions[0]
	}
	return r.operator(syntax.Node{"class": "CONJUNCTION", "type": "CONJUNCTION_" + word}, conditions).as(booleanKind)
}

// isInDoubt reports whether a value must be compared with some others one at a time.
func (r *rewriter) isInDoubt(v value, others ...value) bool {
	return slices.ContainsFunc(others, func(other value) bool {
		return (r.isApproximate(v) || r.isApproximate(other)) && r.areDoubtful(r.comparable(v, other))
	})
}

func (r *rewriter) between(n syntax.Node, operands []value) value {
	input, lower, upper := operands[0], operands[1], operands[2]
	if areRows(operands...) || classOf(operands...)&(float4|inexact) != 0 || r.isInDoubt(input, lower, upper) || mixesTimes(operands) {
		return r.conjoin("AND", []value{r.compare("COMPARE_GREATERTHANOREQUALTO", input, lower), r.compare("COMPARE_LESSTHANOREQUALTO", input, upper)})
	}
	input, lower = r.comparable(input, lower)
	input, upper = r.comparable(input, upper)
	input = r.matchable(input, lower, upper)
	return r.build(func(nodes []syntax.Node) syntax.Node {
		return n.With(syntax.Node{"input": nodes[0], "lower": nodes[1], "upper": nodes[2]})
	}, r.keptWhole(input), lower, upper).as(booleanKind)
}

func (r *rewriter) in(n syntax.Node, operands []value) value {
	left, list := operands[0], operands[1:]
	switch {
	case areRows(operands...), r.isInDoubt(left, list...):
		found := r.conjoin("OR", each(list, func(row value) value { return r.compare("COMPARE_EQUAL", left, row) }))
		if n.Type() == "COMPARE_NOT_IN" {
			return r.sql("NOT $1", found).as(booleanKind)
		}
		return found
	case len(list) == 1: // Only a longer list takes one type with what it is searched for.
		left, item := r.comparable(left, list[0])
		operands = []value{left, item}
	default:
		operands = each(operands, func(v value) value { return r.adopt(v, left.kind()) })
	}
	operands[0] = r.keptWhole(r.matchable(sought(operands[0], operands[1:]...), operands[1:]...))
	return r.operator(n, operands).as(booleanKind)
}

// nullTest asks of a row whether each of its items is NULL, or each is not.
func (r *rewriter) nullTest(n syntax.Node, v value) value {
	test := func(v value) value { return r.operator(n, []value{v}).as(booleanKind) }
	switch {
	case v.isRow():
		return r.conjoin("AND", each(v.items, test))
	case v.isRecord():
		return r.refuse("a test of a whole row for NULL", "test one of its columns")
	}
	return test(v)
}
