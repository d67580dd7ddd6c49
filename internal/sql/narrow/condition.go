package narrow

import (
	"math"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/tidemark/tidemark/internal/sql/scan"
	"github.com/tidemark/tidemark/internal/sql/syntax"
)

// relation is the set of ways in which a value may stand to another, and still pass.
type relation uint8

const (
	less relation = 1 << iota
	equal
	greater
	anyRelation = less | equal | greater
)

var relations = map[string]relation{
	"COMPARE_EQUAL": equal, "COMPARE_NOTEQUAL": less | greater, "COMPARE_LESSTHAN": less, "COMPARE_LESSTHANOREQUALTO": less | equal,
	"COMPARE_GREATERTHAN": greater, "COMPARE_GREATERTHANOREQUALTO": greater | equal,
}

// mirrored is for the same test with its sides swapped.
func (r relation) mirrored() relation { return r&equal | r&less<<2 | r&greater>>2 }

// condition is a [scan.Test] whose constants have yet to be worked out.
type condition struct {
	op    scan.Op
	parts []condition

	column    int
	not       bool     // for IsNull and Like
	relation  relation // for In, to the value, or to any of several
	values    []syntax.Node
	isFormula bool
}

// bothEqual is a condition's op for two constants.
const bothEqual scan.Op = "both equal"

func join(isAnd bool, parts ...condition) condition {
	if isAnd {
		return condition{op: scan.All, parts: parts}
	}
	return condition{op: scan.Any, parts: parts}
}

// condition moves each NOT down to a column, where NULL fails either way.
func (c *compiler) condition(n syntax.Node, not bool) (whole condition) {
	switch kind, children := n.Type(), n.Children("children"); {
	case kind == "CONJUNCTION_AND", kind == "CONJUNCTION_OR":
		whole = join(kind == "CONJUNCTION_AND" != not)
		for _, child := range children {
			whole.parts = append(whole.parts, c.condition(child, not))
		}
		return whole
	case kind == "OPERATOR_NOT":
		return c.condition(children[0], !not)
	case (kind == "OPERATOR_IS_NULL" || kind == "OPERATOR_IS_NOT_NULL") && c.isColumn(children[0]):
		at, _ := c.column(children[0])
		return condition{op: scan.IsNull, column: at, not: not == (kind == "OPERATOR_IS_NULL")}
	case n.Class() == "CONSTANT":
		text, isBoolean := n.Literal("BOOLEAN")
		c.require(isBoolean)
		return join(text == "true" != not)
	case c.try(func() { whole = c.leaf(n, not) }):
		return whole
	}
	at, t := c.column(n)
	c.require(t.Class == scan.Boolean)
	return condition{op: scan.In, column: at, relation: equal, values: []syntax.Node{syntax.String(strconv.FormatBool(!not))}}
}

// test works out a condition's constants. types are those of the columns.
func (v *values) test(c *condition, types []scan.Type) (t scan.Test, ok bool) {
	t = scan.Test{Op: c.op, Column: c.column, Not: c.not}
	for i := range c.parts {
		part, ok := v.test(&c.parts[i], types)
		switch {
		case !ok:
			return t, false
		case part.Op == t.Op:
			t.Tests = append(t.Tests, part.Tests...)
		default:
			t.Tests = append(t.Tests, part)
		}
	}
	constants, ok := v.alike(c.values)
	if !ok || len(constants) == 0 {
		return t, ok
	}
	switch first := constants[0]; {
	case c.op == bothEqual:
		return scan.Test{Op: join(first.n == constants[1].n != c.not).op}, first.class == scan.Integer && constants[1].class == scan.Integer
	case c.op == scan.Like, c.op == scan.ILike:
		// A backslash differs by dialect. Go and DuckDB agree on which letters have an ASCII one for their lower case, and perhaps not on others.
		t.Texts = []string{first.text}
		isASCII := utf8.RuneCountInString(first.text) == len(first.text)
		return t, first.class == scan.Text && !strings.Contains(first.text, `\`) && (c.op == scan.Like || isASCII)
	case c.isFormula && v.inDialect && slices.ContainsFunc(constants, isQuotedFraction): // It may be refused beside a value from JSON.
		return t, false
	}
	r := c.relation
	if r == less|greater {
		t.Not, r = true, equal
	}
	if r != equal {
		constants = constants[:1]
	}
	if types[c.column].Class == scan.Text {
		return textTest(t, r, constants), constants[0].class == scan.Text
	}
	for _, value := range constants {
		p, ok := v.locate(value, types[c.column])
		if !ok {
			return t, false
		}
		t.Ranges = append(t.Ranges, p.ordinals(r, types[c.column])...)
	}
	return t, true
}

func isQuotedFraction(c constant) bool {
	return strings.ContainsAny(c.text, ".eE") && strings.Trim(c.text, "0123456789.eE+-") == ""
}

// alike works out constants that must be of one sort. DuckDB converts others to one type, which could change them.
func (v *values) alike(nodes []syntax.Node) (constants []constant, ok bool) {
	sort := func(c constant) scan.Class {
		if c.class == scan.Decimal {
			return scan.Integer
		}
		return c.class
	}
	constants = make([]constant, len(nodes))
	for i, n := range nodes {
		if constants[i], ok = v.constant(n); !ok || sort(constants[i]) != sort(constants[0]) {
			return nil, false
		}
	}
	return constants, true
}

func textTest(t scan.Test, r relation, constants []constant) scan.Test {
	for _, value := range constants {
		t.Texts = append(t.Texts, value.text)
	}
	if r == equal {
		return t
	}
	t.Op, t.Not = scan.Before, r&greater != 0
	if r == less|equal || r == greater {
		t.Texts[0] += "\x00" // That is the next text.
	}
	return t
}

// ordinals returns those of the values that stand in some relation to a point, other than "not equal". No range is empty.
func (p point) ordinals(r relation, t scan.Type) []scan.Range {
	one := scan.Int128{Low: 1}
	// The values that equal it are from first to last. If there are none, last is just before first.
	last := p.n.Add(scan.Int128{Low: t.Zero()})
	first := last
	switch {
	case t.Class == scan.Double && p.float == 0:
		first.Low, last.Low = scan.OfFloat(math.Copysign(0, -1)), scan.OfFloat(0)
	case t.Class == scan.Double:
		first.Low, last.Low = scan.OfFloat(p.float), scan.OfFloat(p.float)
	case !p.exact:
		first = last.Add(one)
	}
	if r&equal == 0 {
		first, last = last.Add(one), first.Sub(one)
	}
	if least := (scan.Int128{}); r&less != 0 || first.Compare(least) < 0 {
		first = least
	}
	if most := (scan.Int128{Low: math.MaxUint64}); r&greater != 0 || last.Compare(most) > 0 {
		last = most
	}
	if first.Compare(last) > 0 {
		return nil
	}
	return []scan.Range{{first.Low, last.Low}}
}
