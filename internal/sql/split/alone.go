package split

import (
	"context"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/syntax"
)

// LeavesAlone reports whether planning would give a piece of a statement to DuckDB just as it is, with no clock to stop
// and no quoted time to read. sql is a SELECT that reads no table, and has been through the statement's Adapt.
func LeavesAlone(ctx context.Context, conn *duck.Conn, functions *syntax.Functions, of Statement, sql string) (bool, error) {
	p := &planner{ctx: ctx, conn: conn, functions: functions, statement: Statement{SQL: sql, PostgreSQLTimes: of.PostgreSQLTimes, Now: of.Now, Find: of.Find}}
	written := p.written(parse)
	if written == nil {
		return false, p.err
	}
	resolved := p.resolve(written)
	planned := p.readTimes(p.vetted(resolved))
	if p.err == nil {
		planned = p.readLooseTexts(planned)
	}
	return p.err == nil && planned.Key() == resolved.Key(), p.err
}
