package split

// This file plans a statement that deals with each row by itself. Servers run all of it, and also write its values as
// text. The answer is then their rows, one server's after another, and there is no last step to copy them through.

import (
	"github.com/tidemark/tidemark/internal/sql/syntax"
)

// askWhole reports whether it could add the one part of such a plan.
func (p *planner) askWhole(query syntax.Node, plan *Plan) bool {
	if !p.statement.Whole || !p.isRowByRow(query) || syntax.Has(query["select_list"], isClass("SUBQUERY")) {
		return false
	}
	query = p.inline(query)
	driver, conditions := p.driverOf(query)
	if driver == nil || p.shared[meaningOf(driver).table] != "" || !sameTypes(p.alone(query), plan.Columns) {
		return false
	}
	part := p.partOf(query, driver, conditions)
	part.SQL, part.answers = AsText(part.SQL, plan.Columns), plan
	p.parts = append(p.parts, part)
	return true
}

// IsWhole reports whether it is such a plan.
func (p *Plan) IsWhole() bool { return len(p.Parts) == 1 && p.Parts[0].answers != nil }
