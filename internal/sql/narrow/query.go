package narrow

import (
	"math"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/scan"
	"github.com/tidemark/tidemark/internal/sql/schema"
	"github.com/tidemark/tidemark/internal/sql/split"
	"github.com/tidemark/tidemark/internal/sql/syntax"
)

// Query is one statement of a shape.
type Query struct {
	// Parts has one for the table, and then one for any that it is joined to.
	Parts []Part

	shape         *Shape
	having        []point
	offset, limit int
}

// Part is what servers are asked of one table.
type Part struct {
	// Table is its name in the SQL.
	Table string
	// Plan names columns by their places in Read, which is the table with only some of them.
	Plan scan.Plan
	Read schema.Table

	types []scan.Type
}

// noLimit is more rows than any answer has.
const noLimit = math.MaxInt32

// Bind returns nil if the statement is a [Shape.Variant], or if some value is one that only DuckDB can be sure of.
func (s *Shape) Bind(o *Outline, parameters []syntax.Node, now time.Time) *Query {
	v := &values{literals: o.literals, parameters: parameters, now: now, zone: s.zone, inDialect: s.inDialect}
	q := &Query{shape: s, offset: v.count(s.offset, 0), limit: v.count(s.limit, noLimit)}
	if q.offset < 0 || q.limit < 0 || s.Variant(o, parameters) != "" || !q.plan(v) {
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

func (q *Query) plan(v *values) bool {
	s := q.shape
	for _, side := range s.sides {
		where, ok := v.test(&condition{op: scan.All, parts: side.where}, side.types)
		if !ok {
			return false
		}
		p := Part{Table: side.name, Plan: scan.Plan{Where: where, Keys: side.keys, Formulas: side.formulas, Zone: s.zone}, Read: side.read, types: side.types}
		if p.Read.Columns = slices.Clip(p.Read.Columns); len(s.sides) == 2 {
			p.Plan.Keys = append(slices.Clip(side.keys), side.on)
		}
		q.Parts = append(q.Parts, p)
	}
	main := &q.Parts[0]
	for _, m := range s.measures {
		filter, ok := v.test(&condition{op: scan.All, parts: m.filter}, main.types)
		if main.Plan.Measures = append(main.Plan.Measures, scan.Measure{Function: m.function, Column: m.column}); !ok {
			return false
		} else if len(m.filter) > 0 {
			main.Plan.Measures[len(main.Plan.Measures)-1].Filter = &filter
		}
	}
	if len(q.Parts) == 2 {
		q.Parts[1].Plan.Measures = []scan.Measure{{Function: scan.Rows}}
	}
	main.Plan.WantsFew = len(q.Parts) == 1 && q.wantsFew()
	if s.first != nil {
		main.Plan.First = new(*s.first)
		main.Plan.First.Rows = q.offset + q.limit
	}
	return !slices.ContainsFunc(q.Parts, func(p Part) bool { return p.Plan.Check(p.types) != nil })
}

// wantsFew reports whether package split could find the wanted groups in rounds.
func (q *Query) wantsFew() bool {
	s := q.shape
	if s.first != nil || q.offset+q.limit > split.MostBest {
		return false
	}
	if len(s.order) == 0 {
		return true
	}
	by := &s.order[0]
	return by.descends && (by.aggregate == counts || by.aggregate == countsDistinct || by.aggregate == sums && by.kind.Class != scan.Double && !by.nullsFirst)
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

// Merger has the servers' results for a query.
type Merger struct {
	*Query
	plan    *scan.Plan
	types   []scan.Type
	results [][]byte
}

// Take takes what each server's [scan.Groups.Append] wrote, for each part. It may decline a join.
func (q *Query) Take(results [][][]byte) (m Merger, err error) {
	large := &q.Parts[0]
	if m = (Merger{q, &large.Plan, large.types, results[0]}); len(q.Parts) == 1 {
		return m, nil
	}
	m.plan, m.types = &scan.Plan{Keys: slices.Clip(q.shape.sides[0].keys), Measures: large.Plan.Measures}, slices.Concat(large.types, q.Parts[1].types)
	for _, key := range q.shape.sides[1].keys {
		key.Column += len(large.types)
		m.plan.Keys = append(m.plan.Keys, key)
	}
	limit := 1 << 20
	for _, result := range results[0] {
		limit += 2 * len(result)
	}
	m.results, err = scan.Join{Large: &large.Plan, Small: &q.Parts[1].Plan, Outer: q.shape.isOuter}.Pair(large.types, results[0], results[1], limit)
	return m, err
}

// Bytes is about the most memory that [Merger.Rows] takes.
func (m Merger) Bytes() int64 { return m.plan.BytesToMerge(m.results) }
