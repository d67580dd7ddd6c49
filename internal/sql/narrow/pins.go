package narrow

// A hole is free if each statement's value for it is read as the statement is bound. Any other is pinned: its value may have
// gone into SQL for DuckDB, a column's name, or a dialect's choice of rewriting. The shape then serves only that value.

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/sql/syntax"
)

// numberHoles makes a hole of each parameter's place too, and lists them all.
func numberHoles(query syntax.Node, literals int) (_ syntax.Node, holes []hole) {
	query = mapAll(query, func(n syntax.Node) syntax.Node {
		if n.Class() == "PARAMETER" {
			n = n.With(syntax.Node{holeField: hole{number: literals, parameter: n.Parameter()}})
			literals++
		}
		return n
	})
	return query, holesIn(query)
}

// mapAll changes each node of a tree, children first.
func mapAll(n syntax.Node, change func(syntax.Node) syntax.Node) syntax.Node {
	return change(n.Map(func(child syntax.Node) syntax.Node { return mapAll(child, change) }))
}

// holesIn includes those of any leaf as it was written.
func holesIn(value any) (holes []hole) {
	syntax.Walk(value, func(n syntax.Node) bool {
		if h, ok := n[holeField].(hole); ok {
			holes = append(holes, h)
		}
		if l, ok := n[leafField].(*leaf); ok {
			holes = append(holes, holesIn(l.written)...)
		}
		return true
	})
	return holes
}

// free notes constants that will be read for each statement.
func (c *compiler) free(constants ...syntax.Node) {
	c.freed = append(c.freed, holesIn(syntax.List(constants...))...)
}

func (c *compiler) pin(written syntax.Node, holes []hole, o *Outline) {
	syntax.Walk(written, func(n syntax.Node) bool {
		for _, item := range n.Children("select_list") {
			if item.Text("alias") == "" && !c.inDialect { // DuckDB names it for its text.
				c.baked = append(c.baked, holesIn(item)...)
			}
		}
		return true
	})
	c.pins = slices.DeleteFunc(holes, func(h hole) bool { return slices.Contains(c.freed, h) && !slices.Contains(c.baked, h) })
	c.pinned = c.valuesOfPins(o, c.statement.Parameters)
}

func (s *Shape) valuesOfPins(o *Outline, parameters []syntax.Node) string {
	if len(s.pins) == 0 {
		return ""
	}
	sum := sha256.New()
	for _, h := range s.pins {
		var text string
		if h.number < len(o.literals) {
			text = o.literals[h.number].text
		} else if 1 <= h.parameter && h.parameter <= len(parameters) {
			text = parameters[h.parameter-1].Key()
		}
		_, _ = fmt.Fprintf(sum, "%q", text) // A hash does not fail.
	}
	return string(sum.Sum(nil))
}

// Variant is "" if the shape serves a statement of its outline. Otherwise it is the same for those that could share another shape.
func (s *Shape) Variant(o *Outline, parameters []syntax.Node) string {
	if values := s.valuesOfPins(o, parameters); values != s.pinned {
		return values
	}
	return ""
}
