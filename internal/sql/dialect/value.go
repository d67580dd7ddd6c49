package dialect

// This file builds expressions, and finds their types.

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/syntax"
)

// value is an expression that has been rewritten.
type value struct {
	node syntax.Node
	// kind may have to ask DuckDB, so it is called only where the meaning depends on it.
	kind func() kind
	// items are those of a row or an array that is written out, or the [division.Parts] of a formula's operand.
	items []value
	// size is about that of node, in the units of [syntax.Size].
	size int
	// forRounding, if set, gives [rewriter.toBeRounded] a form that is faster, or that no small value fails.
	forRounding func(how string, scale int) value
	// formula, if set, is all of the arithmetic that gives it, which has a quotient.
	formula *formula
	// full, if set, builds a formula with all of its digits, or gives nil. It is slower than the value, so only a decision uses it.
	full func() *formula
	// reach, if set, is the size that its error goes by.
	reach *reach
	// isLogarithm says that it is far from either end of a double's range.
	isLogarithm bool
	// ends, if set, is true where a power or a logarithm is known to have no more than steadyDigits, so that it can lie on a step.
	ends *value
	// sortsAs, if set, is an exact number that is in the same order.
	sortsAs *value
	// unscaled, if set, is a DECIMAL's digits as a BIGINT.
	unscaled *value
	// document, if set, is the whole text from which this JSON was taken.
	document *value
	// parsed, if set, is this part of some JSON as DuckDB writes it, which is faster to get.
	parsed *value
}

// nodeSize is about that of a node with no operands.
const nodeSize = 200

func typed(node syntax.Node, k kind) value {
	return value{node: node, kind: func() kind { return k }, size: nodeSize + len(node.Child("literal").Text("text"))}
}

// sized is typed for a node that may be large.
func sized(node syntax.Node, k kind) value {
	v := typed(node, k)
	v.size = syntax.Size(node)
	return v
}

func quoted(text string) value { return typed(syntax.String(text), untypedKind) }

func whole(n int) value { return typed(syntax.Integer(int64(n)), integerKind) }

func (v value) is(c class) bool { return v.kind().is(c) }

// as returns the same expression, taken to be of some kind.
func (v value) as(k kind) value {
	v.kind = func() kind { return k }
	return v
}

// literal returns the text of a quoted one.
func (v value) literal() (string, bool) { return v.node.Literal("STRING") }

func (v value) isOpen() bool { return v.node.Class() == "PARAMETER" }

func nodesOf(values []value) []syntax.Node {
	nodes := make([]syntax.Node, len(values))
	for i, v := range values {
		nodes[i] = v.node
	}
	return nodes
}

func classOf(values ...value) (all class) {
	for _, v := range values {
		all |= v.kind().class()
	}
	return all
}

func anyRounded(values ...value) bool {
	return slices.ContainsFunc(values, func(v value) bool { return v.kind().rounded })
}

func anyPadded(values ...value) bool {
	return slices.ContainsFunc(values, func(v value) bool { return v.kind().padded })
}

func each(values []value, change func(value) value) []value {
	changed := make([]value, len(values))
	for i, v := range values {
		changed[i] = change(v)
	}
	return changed
}

// build returns the expression that shape makes of some operands, with the type that DuckDB gives it.
func (r *rewriter) build(shape func(operands []syntax.Node) syntax.Node, operands ...value) value {
	built := value{node: shape(nodesOf(operands)), size: nodeSize}
	for _, operand := range operands {
		built.size += operand.size
	}
	built.kind = sync.OnceValue(func() kind { return r.kindOf(shape, operands) })
	return r.bounded(built)
}

// bounded refuses an expression that has grown too large. An operand may be written several times, so nested calls multiply.
func (r *rewriter) bounded(v value) value {
	if v.size > syntax.MaxSize {
		r.fail(syntax.ErrSize)
		return typed(syntax.Null(), nullKind)
	}
	return v
}

// sql fills in an expression of this package's own. A user's text must come as an operand.
func (r *rewriter) sql(template string, operands ...value) value {
	tree := r.template(template)
	built := r.build(func(nodes []syntax.Node) syntax.Node { return fill(tree, nodes) }, operands...)
	built.size = 0
	syntax.Walk(tree, func(n syntax.Node) bool {
		if number := n.Parameter(); number > 0 {
			built.size += operands[number-1].size
		} else if n.Class() != "" {
			built.size += nodeSize
		}
		return true
	})
	return r.bounded(built)
}

func fill(tree syntax.Node, operands []syntax.Node) syntax.Node {
	if number := tree.Parameter(); number > 0 {
		return operands[number-1]
	}
	return tree.Map(func(n syntax.Node) syntax.Node { return fill(n, operands) })
}

func (r *rewriter) template(text string) syntax.Node {
	if tree, known := r.templates.Get(text); known {
		return tree
	}
	query, err := syntax.Parse(r.ctx, r.conn, "SELECT "+text)
	if r.fail(err); err != nil {
		return syntax.Null()
	}
	tree := query.Children("select_list")[0]
	r.templates.Add(text, tree)
	return tree
}

// call calls one of DuckDB's functions.
func (r *rewriter) call(name string, operands ...value) value {
	return r.build(func(nodes []syntax.Node) syntax.Node { return syntax.Call(name, nodes...) }, operands...)
}

// to has DuckDB convert to a number, text, a time or a list of those.
func (r *rewriter) to(k kind, v value) value {
	if (v.formula != nil || v.full != nil) && v.kind() != k {
		v.formula, v.full = nil, nil
	}
	if v.kind().duck != k.duck {
		v = r.sql("CAST($1 AS "+k.duck+")", v)
	}
	return v.as(k)
}

// standIns writes operands so that they bind with no table. A small constant stays, since a type may depend on its value.
func (r *rewriter) standIns(operands []value) (nodes []syntax.Node, from string, ok bool) {
	columns := []string{"1"}
	for i, operand := range operands {
		name := fmt.Sprint("operand ", i)
		switch {
		case operand.node.Class() == "LAMBDA": // Only the type of its result counts.
			nodes = append(nodes, operand.node.With(syntax.Node{"expr": syntax.Column(name)}))
		case operand.size < 10*nodeSize && r.isConstant(operand.node):
			nodes = append(nodes, operand.node)
			continue
		default:
			nodes = append(nodes, syntax.Column(name))
		}
		switch k := operand.kind(); k {
		case unknownKind, foreignKind:
			return nil, "", false
		case untypedKind:
			if nodes[i] = syntax.Null(); !operand.isOpen() {
				nodes[i] = syntax.String("")
			}
		default:
			columns = append(columns, "CAST(NULL AS "+k.duck+") AS "+duck.Name(name))
		}
	}
	return nodes, " FROM (SELECT " + strings.Join(columns, ", ") + ")", true
}

func (r *rewriter) kindOf(shape func([]syntax.Node) syntax.Node, operands []value) kind {
	nodes, from, ok := r.standIns(operands)
	if !ok || r.stopped() {
		if slices.ContainsFunc(operands, func(v value) bool { return v.kind() == foreignKind }) {
			return foreignKind
		}
		return unknownKind
	}
	item := shape(nodes)
	key := sha256.Sum256([]byte(item.Key() + from))
	name, known := r.types.Get(key)
	if !known {
		if columns := r.describe(syntax.Select([]syntax.Node{item}, syntax.NoSource()), from); len(columns) == 1 {
			name = columns[0].Type
			r.types.Add(key, name)
		}
	}
	k := kind{duck: name}.paddedIf(anyPadded(operands...))
	if k.item().is(exact|float8) && anyRounded(operands...) || (k.is(record) || k.item().is(record)) && slices.ContainsFunc(operands, r.isApproximate) {
		k.rounded, k.drifts = true, true
	}
	return k
}

// describe returns the columns of a query that reads no table, or nil. More SQL may follow it.
func (r *rewriter) describe(query syntax.Node, more string) []duck.Column {
	sql, ok := r.print(query)
	if !ok {
		return nil
	}
	columns, err := r.conn.Describe(r.ctx, sql+more)
	if !r.worked(err) {
		return nil
	}
	return columns
}

// print writes a query that is safe to bind. The statement itself is vetted only later.
func (r *rewriter) print(query syntax.Node) (sql string, ok bool) {
	query, err := r.Adapt(query)
	if err == nil {
		query, err = syntax.StopClock(query, time.Now(), func(string) bool { return false })
	}
	if err == nil {
		err = r.functions.Vet(query)
	}
	if err == nil {
		sql, err = syntax.Print(r.ctx, r.conn, query)
	}
	return sql, r.worked(err)
}

func (r *rewriter) isConstant(n syntax.Node) bool {
	varying := []string{"COLUMN_REF", "SUBQUERY", "STAR", "POSITIONAL_REFERENCE", "WINDOW", "PARAMETER"}
	return !syntax.Has(n, func(n syntax.Node) bool {
		return slices.Contains(varying, n.Class()) || n.Type() == "GROUPING_FUNCTION" || r.functions.Of(n) != 0
	})
}

// mostConstantBytes bounds a pattern, a unit or the like that is worked out here.
const mostConstantBytes = 64 << 10

// constant returns the text of an operand that is the same for every row, and is not NULL.
func (r *rewriter) constant(v value) (string, bool) {
	if text, ok := v.literal(); ok {
		return text, true
	}
	if text, ok := v.node.Literal("INTEGER"); ok {
		return text, true
	}
	if !r.isConstant(v.node) {
		return "", false
	}
	return r.evaluate(v)
}

// evaluate returns the text of an expression that names no column, unless it fails or is NULL.
func (r *rewriter) evaluate(v value) (string, bool) {
	sql, ok := r.print(syntax.Select([]syntax.Node{syntax.Cast(v.node, "VARCHAR").As("v")}, syntax.NoSource()))
	if !ok {
		return "", false
	}
	row, err := r.conn.Row(r.ctx, fmt.Sprintf("SELECT (strlen(v) <= %d)::VARCHAR, left(v, %[1]d) FROM (%s)", mostConstantBytes, sql))
	if !r.worked(err) {
		return "", false
	}
	return row[1], row[0] == "true"
}

func (r *rewriter) constantInteger(v value) (int, bool) {
	text, ok := r.constant(v)
	n, err := strconv.Atoi(text)
	return n, ok && err == nil
}
