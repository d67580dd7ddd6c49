package narrow

// A leaf tests one operand against constants. A dialect may rewrite those by their values, as PostgreSQL's does an interval.
// So a leaf of a bare column is compiled as it was written, and [values] takes only constants that mean the same in both dialects.

import (
	"slices"

	"github.com/tidemark/tidemark/internal/sql/scan"
	"github.com/tidemark/tidemark/internal/sql/syntax"
)

// leafField is one that DuckDB does not read. It is on the column, which a dialect keeps, and has a *leaf.
const leafField = "tidemark:leaf"

type leaf struct {
	written, operand syntax.Node
	constants        []syntax.Node
	// mirrored says that the operand is on the right.
	mirrored bool
}

var likes = map[string]scan.Op{"~~": scan.Like, "!~~": scan.Like, "~~*": scan.ILike, "!~~*": scan.ILike}

func (c *compiler) isConstant(expression syntax.Node) bool {
	return expression != nil && !syntax.Has(expression, func(n syntax.Node) bool {
		return n.Class() == "COLUMN_REF" && !syntax.IsKeyword(n) || n.Class() == "WINDOW" || n.Class() == "STAR" || c.isAggregate(n)
	})
}

// leafOf returns nil for any other node.
func (c *compiler) leafOf(n syntax.Node) *leaf {
	l := &leaf{written: n}
	var all []syntax.Node
	switch kind := n.Type(); {
	case kind == "COMPARE_IN":
		all = n.Children("children")
	case kind == "COMPARE_BETWEEN":
		all = []syntax.Node{n.Child("input"), n.Child("lower"), n.Child("upper")}
	case relations[kind] != 0:
		all = []syntax.Node{n.Child("left"), n.Child("right")}
		if l.mirrored = c.isConstant(all[0]); l.mirrored {
			slices.Reverse(all)
		}
	case likes[n.Function()] != "" && n.Len("arguments") == 2:
		all = n.Arguments()
	default:
		return nil
	}
	if l.operand, l.constants = all[0], all[1:]; slices.ContainsFunc(l.constants, func(n syntax.Node) bool { return !c.isConstant(n) }) {
		return nil
	}
	return l
}

func (c *compiler) tagLeaves(query syntax.Node) syntax.Node {
	return mapAll(query, func(n syntax.Node) syntax.Node {
		l := c.leafOf(n)
		if l == nil || l.operand.Class() != "COLUMN_REF" {
			return n
		}
		return mapAll(n, func(part syntax.Node) syntax.Node {
			if isSame(part, l.operand) {
				return part.With(syntax.Node{leafField: l})
			}
			return part
		})
	})
}

// leaf requires one.
func (c *compiler) leaf(n syntax.Node, not bool) condition {
	l := c.leafOf(n)
	if !c.require(l != nil) {
		return condition{}
	}
	if written, ok := l.operand[leafField].(*leaf); ok && written.written.Type() == n.Type() && written.written.Function() == n.Function() {
		l = written
	}
	c.require(!slices.ContainsFunc(l.constants, func(n syntax.Node) bool { return !isPlain(n) }))
	c.free(l.constants...)
	if c.isConstant(l.operand) { // As in WHERE 1 = 1.
		c.require(n.Type() == "COMPARE_EQUAL" && isPlain(l.operand))
		c.free(l.operand)
		return condition{op: bothEqual, not: not, values: []syntax.Node{l.operand, l.constants[0]}}
	}
	at, t := c.column(c.unwidened(l.operand, false))
	isFormula := !c.isColumn(l.operand)
	// A dialect may refuse to compare a computed double, by the constant's value. DuckDB may round a constant to suit a wide number.
	c.require(!isFormula || t.Class != scan.Double && t.Bits <= 64 && t.Digits <= scan.MostDigits)
	compare := func(r relation, values ...syntax.Node) condition {
		if not {
			r ^= anyRelation
		}
		return condition{op: scan.In, column: at, relation: r, values: values, isFormula: isFormula}
	}
	switch kind := n.Type(); {
	case kind == "COMPARE_IN":
		return compare(equal, l.constants...)
	case kind == "COMPARE_BETWEEN": // Each bound takes the other along, since DuckDB finds one type for both.
		return join(!not, compare(greater|equal, l.constants...), compare(less|equal, l.constants[1], l.constants[0]))
	case l.mirrored:
		return compare(relations[kind].mirrored(), l.constants...)
	case relations[kind] != 0:
		return compare(relations[kind], l.constants...)
	}
	c.require(t.Class == scan.Text)
	return condition{op: likes[n.Function()], column: at, not: not == (n.Function()[0] != '!'), values: l.constants}
}
