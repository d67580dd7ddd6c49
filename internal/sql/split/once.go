package split

// DuckDB runs a WITH query once, so all of its uses break ties alike. A subquery that is answered
// first is a statement of its own. So this file stores the rows of a WITH query that both would run.

import (
	"fmt"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/syntax"
)

// storeShared deals with the WITH queries that a subquery uses, and reports whether each now has the same rows everywhere.
func (p *planner) storeShared(subquery syntax.Node) bool {
	return !syntax.Has(subquery, func(n syntax.Node) bool {
		with := meaningOf(n).named
		return n.IsSource() && with != nil && !p.store(with)
	})
}

func (p *planner) store(with *named) bool {
	if !p.storeShared(with.query) {
		return false
	}
	mayChoose := func(n syntax.Node) bool { return n.IsQuery() && !p.isRowByRow(n) || p.does(syntax.Aggregates)(n) }
	if with.uses < 2 || !syntax.Has(p.inline(with.query), mayChoose) {
		return true
	}
	query := everything(with.source(p.inline(with.query), own+"with"))
	columns := p.alone(query)
	if columns == nil {
		return false
	}
	sql := p.print(p.rewrite(query))
	p.made++
	table := fmt.Sprint(own, "with", p.made)
	if p.gather(); p.err != nil || !p.worked(p.conn.Exec(p.ctx, "CREATE TEMP TABLE "+duck.Name(table)+" AS "+sql)) {
		return false
	}
	stored := everything(syntax.Table(table, ""))
	if !sameTypes(p.alone(stored), columns) {
		return false
	}
	with.query = stored
	return true
}

// isStored reports whether a source is a table that only the last step has.
func isStored(n syntax.Node) bool { return isOwn(n.Text("table_name")) }
