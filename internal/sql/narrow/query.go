package narrow

import (
	"math"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/scan"
	"github.com/tidemark/tidemark/internal/sql/schema"
	"github.com/tidemark/tidemark/internal/sql/syntax"
)

// Query is one statement of a shape.
type Query struct {
	// Plan is for servers. It names columns by their places in Read, which is the table with only some of them.
	Plan scan.Plan
	Read schema.Table

	shape         *Shape
	having        []point
	offset, limit int
}

// noLimit is more rows than any answer has.
const noLimit = math.MaxInt32

// Bind returns nil if some value is one that only DuckDB can be sure of.
func (s *Shape) Bind(o *Outline, parameters []syntax.Node, now time.Time) *Query {
	v := &values{literals: o.literals, parameters: parameters, now: now, isUTC: s.isUTC}
	where, ok := v.test(&s.where, s.types)
	q := &Query{Plan: scan.Plan{Where: where, Keys: s.keys, Measures: s.measures}, Read: s.read, shape: s}
	q.Read.Columns = slices.Clip(q.Read.Columns)
	q.offset, q.limit = v.count(s.offset, 0), v.count(s.limit, noLimit)
	if !ok || q.offset < 0 || q.limit < 0 || q.Plan.Check(s.types) != nil {
		return nil
	}
	for _, t := range s.having {
		value, isConstant := v.constant(t.value)
		p, ok := v.locate(value, t.kind)
		// DuckDB would round more digits to those of a sum, which has no room for them.
		rounds := value.scale > t.kind.Scale && t.kind.Class != scan.Double
		if !isConstant || !ok || rounds || value.class == scan.Text {
			return nil
		}
		q.having = append(q.having, p)
	}
	return q
}

// Columns are the answer's, which the caller must not change.
func (q *Query) Columns() []duck.Column { return q.shape.columns }

// count returns a LIMIT or an OFFSET, or a number below zero.
func (v *values) count(n syntax.Node, otherwise int) int {
	if n == nil {
		return otherwise
	}
	if value, ok := v.constant(n); ok && value.class == scan.Integer && value.n <= noLimit {
		return int(value.n)
	}
	return -1
}
