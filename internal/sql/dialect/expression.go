package dialect

// This file takes an expression apart, and passes each sort to the file that knows its meaning.

import (
	"fmt"
	"math/big"
	"slices"
	"strconv"
	"strings"

	"github.com/tidemark/tidemark/internal/sql/syntax"
)

func (r *rewriter) expressions(nodes []syntax.Node, s *scope) []value {
	values := make([]value, len(nodes))
	for i, n := range nodes {
		values[i] = r.expression(n, s)
	}
	return values
}

// expression keeps n's alias, by which an argument is named.
func (r *rewriter) expression(n syntax.Node, s *scope) value {
	if r.stopped() {
		return typed(n, unknownKind)
	}
	alias := n.Text("alias")
	if alias != "" {
		v := r.expression(n.As(""), s)
		v.node = v.node.As(alias)
		return v
	}
	v := r.bare(n, s)
	hasOtherForms := v.forRounding != nil || v.formula != nil || v.full != nil || v.unscaled != nil || v.parsed != nil
	if hasOtherForms && len(r.grouped) > 0 && slices.Contains(r.grouped, sortOf(n)) {
		return r.asGroup(v)
	}
	return v
}

func (r *rewriter) bare(n syntax.Node, s *scope) value {
	switch n.Class() {
	case "CONSTANT":
		return r.constantValue(n)
	case "PARAMETER":
		return typed(n, untypedKind)
	case "COLUMN_REF":
		return r.column(n, s)
	case "CAST":
		return r.cast(n, r.expression(n.Child("child"), s))
	case "FUNCTION", "WINDOW":
		return r.function(n, s)
	case "COMPARISON":
		return r.compare(n.Type(), r.expression(n.Child("left"), s), r.expression(n.Child("right"), s))
	case "BETWEEN":
		return r.between(n, r.expressions([]syntax.Node{n.Child("input"), n.Child("lower"), n.Child("upper")}, s))
	case "CONJUNCTION":
		return r.operator(n, r.expressions(n.Children("children"), s)).as(booleanKind)
	case "OPERATOR":
		if n.Type() == "OPERATOR_TRY" { // It would make NULL of the failure that asks for doubles.
			defer func(outside Numerics) { r.numerics = outside }(r.numerics)
			r.numerics = InDoubles
		}
		return r.operation(n, r.expressions(n.Children("children"), s))
	case "CASE":
		return r.choice(n, s)
	case "SUBQUERY":
		return r.subquery(n, s)
	case "LAMBDA":
		return r.arrow(n, s)
	case "COLLATE":
		v := r.expression(n.Child("child"), s)
		return value{node: n.With(syntax.Node{"child": v.node}), kind: func() kind { return settled(v.kind()) }, size: v.size}
	case "POSITIONAL_REFERENCE":
		v := typed(n, unknownKind)
		// DuckDB parses ARRAY(SELECT …) as an aggregate of #1.
		if fmt.Sprint(n["index"]) == "1" && len(s.sources) == 1 && len(s.all.columns) > 0 && !s.all.open {
			v.kind = s.all.columns[0].kind
		}
		return v
	case "STAR":
		if isWholeRow(n) {
			return r.refuse("a table's .* inside an expression", "name its columns")
		}
		return r.star(n, s)
	}
	return typed(n, unknownKind)
}

// operator returns a node with other children.
func (r *rewriter) operator(n syntax.Node, children []value) value {
	return r.build(func(nodes []syntax.Node) syntax.Node { return n.With(syntax.Node{"children": syntax.List(nodes...)}) }, children...)
}

func (r *rewriter) operation(n syntax.Node, children []value) value {
	switch n.Type() {
	case "COMPARE_IN", "COMPARE_NOT_IN":
		return r.in(n, children)
	case "OPERATOR_IS_NULL", "OPERATOR_IS_NOT_NULL":
		return r.nullTest(n, children[0])
	case "OPERATOR_NOT":
		return r.operator(n, children).as(booleanKind)
	case "OPERATOR_COALESCE":
		unified, common := r.unify(children)
		v := r.operator(n, unified)
		v.kind = common
		return r.chosen(v, children, r.fullText, func(texts []value) value { return r.operator(n, texts) })
	case "OPERATOR_TRY":
		v := r.operator(n, children)
		v.kind = children[0].kind
		return v
	case "GROUPING_FUNCTION":
		return r.to(integerKind, r.operator(n, children).as(bigintKind))
	case "ARRAY_CONSTRUCTOR":
		return r.constructor(n, children)
	case "ARRAY_EXTRACT", "ARRAY_SLICE":
		return r.subscript(n, children)
	}
	return r.operator(n, children)
}

func (r *rewriter) choice(n syntax.Node, s *scope) value {
	checks := n.Children("case_checks")
	var results []value
	size := nodeSize
	for i, check := range checks {
		when := r.expression(check.Child("when_expr"), s)
		checks[i], size = check.With(syntax.Node{"when_expr": when.node}), size+when.size
		results = append(results, r.expression(check.Child("then_expr"), s))
	}
	results = append(results, r.expression(n.Child("else_expr"), s))
	choose := func(results []value) value {
		checks, size := slices.Clone(checks), size
		for i, result := range results {
			if size += result.size; i < len(checks) {
				checks[i] = checks[i].With(syntax.Node{"then_expr": result.node})
			}
		}
		return value{node: n.With(syntax.Node{"case_checks": syntax.List(checks...), "else_expr": results[len(checks)].node}), size: size}
	}
	unified, common := r.unify(results)
	v := choose(unified)
	v.kind = common
	return r.chosen(v, results, r.fullText, choose)
}

func (r *rewriter) subquery(n syntax.Node, s *scope) value {
	if list := quantified(n); list != nil {
		return r.anyOf(n, r.expression(n.Child("child"), s), r.expression(list, s))
	}
	if isArrayOfQuery(n) && n.Subquery().Child("from_table").Subquery().Type() == "SET_OPERATION_NODE" {
		n = withQuery(n, n.Subquery().With(syntax.Node{"select_list": n.Subquery()["select_list"]}.Map(withFirstColumn)))
	}
	query, rel := r.query(n.Subquery(), s)
	v := typed(withQuery(n, withoutHidden(query)), booleanKind)
	first, single := func() kind { return unknownKind }, len(rel.columns) == 1 && !rel.open
	if single {
		first = func() kind { return settled(rel.columns[0].kind()) }
	}
	switch n.Text("subquery_type") {
	case "SCALAR":
		if v.kind = first; single && rel.hasCarried() {
			v = v.inFull(func() *formula {
				source, _ := r.overQuery(query, rel.columns)
				return operand(sized(withQuery(n, syntax.Select([]syntax.Node{syntax.Column(rel.columns[0].carried.name)}, source)), textKind))
			})
		}
	case "ANY":
		left := r.soughtAmong(r.expression(n.Child("child"), s), first())
		if left.isRow() && n.Text("comparison_type") != "COMPARE_EQUAL" {
			return r.refuse("a row that is compared with a subquery", "use IN, or compare each column")
		}
		if left.isRow() && len(left.items) == len(rel.columns) {
			items := slices.Clone(left.items)
			for i, item := range items {
				items[i] = r.soughtAmong(item, settled(rel.columns[i].kind()))
			}
			left = r.call("row", items...)
			left.items = items
		}
		if single {
			if found, ok := r.search(n, query, left, rel.columns[0]); ok {
				return found
			}
		}
		r.mustMatchUnseen(left, first())
		for i, item := range left.items {
			if left.isRow() && i < len(rel.columns) {
				r.mustMatchUnseen(item, rel.columns[i].kind())
			}
		}
		v.node = v.node.With(syntax.Node{"child": left.node})
	}
	v.size = syntax.Size(v.node)
	return v
}

// withFirstColumn puts #1 in place of COLUMNS(*), whose type is not known.
func withFirstColumn(n syntax.Node) syntax.Node {
	if n.Is("columns") && n.SaysOnly("class", "type", "columns") {
		return syntax.Node{"class": "POSITIONAL_REFERENCE", "type": "POSITIONAL_REFERENCE", "index": 1}
	}
	return n.Map(withFirstColumn)
}

func withQuery(n, query syntax.Node) syntax.Node {
	return n.With(syntax.Node{"subquery": n.Child("subquery").With(syntax.Node{"node": query})})
}

// Numeric marks a literal as a numeric, though it may have no point.
func Numeric(literal syntax.Node) syntax.Node { return literal.With(syntax.Node{numericField: true}) }

// numericField is one that DuckDB does not read.
const numericField = "tidemark_numeric"

func (r *rewriter) constantValue(n syntax.Node) value {
	switch literal := n.Child("literal"); literal.Text("kind") {
	case "STRING":
		return typed(n, untypedKind)
	case "NULL_LITERAL":
		return typed(n, nullKind)
	case "BOOLEAN":
		return typed(n, booleanKind)
	case "BIT", "HEX":
		return r.refuse("a bit string", "use an integer")
	case "INTEGER":
		digits := literal.Text("text")
		if value, err := strconv.ParseInt(digits, 10, 64); err == nil && n.Is(numericField) {
			return typed(n, decimalKind(len(digits), 0))
		} else if err == nil && value == int64(int32(value)) {
			return typed(n, integerKind)
		} else if err == nil {
			return typed(n, bigintKind)
		}
	case "NUMERIC":
		return r.fraction(literal.Text("text"), places)
	}
	return r.build(func([]syntax.Node) syntax.Node { return n })
}

func (r *rewriter) longNumber(digits string) value {
	return r.approximated(typed(syntax.Number(digits), doubleKind), false).inFull(func() *formula { return operand(quoted(digits).as(textKind)) })
}

// fraction reads a numeric literal. DuckDB takes one with an exponent for a DOUBLE, which stays so only if it needs over so many digits.
func (r *rewriter) fraction(digits string, most int) value {
	digits = strings.ReplaceAll(digits, "_", "")
	if mantissa, exponent, ok := strings.Cut(strings.ToLower(digits), "e"); ok {
		power, err := strconv.Atoi(exponent)
		before, after, _ := strings.Cut(mantissa, ".")
		if err != nil || power > most-len(before) || power < len(after)-most {
			return r.longNumber(digits)
		}
		exact, _ := new(big.Rat).SetString(digits) // It was parsed as a number.
		digits = exact.FloatString(max(0, len(after)-power))
	}
	if !strings.Contains(digits, ".") {
		digits += "."
	}
	before, after, _ := strings.Cut(strings.TrimLeft(digits, "+-"), ".")
	if len(before)+len(after) > mostDigits {
		return r.longNumber(digits)
	}
	return typed(syntax.Number(digits), decimalKind(len(before)+len(after), len(after)))
}
