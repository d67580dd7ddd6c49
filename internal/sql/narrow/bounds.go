package narrow

// This file turns a query's WHERE into the conditions by which routers skip segments. Too wide a one costs only time.

import (
	"math"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/query/where"
	"github.com/tidemark/tidemark/internal/sql/scan"
)

// Where is as in a router's query, for a table whose segments have bounds on some columns.
func (p *Part) Where(bounded []string) (found []client.Condition) {
	for _, name := range bounded {
		for test, kind := range p.testsOf(name) {
			c := conditionOf(test, kind)
			if c.Column = name; (c.Min != nil || c.Max != nil || c.In != nil) && len(found) < where.MaxConditions {
				found = append(found, c)
			}
		}
	}
	return found
}

func conditionOf(t *scan.Test, kind scan.Type) (c client.Condition) {
	switch {
	case t.Op == scan.Before && t.Not:
		return client.Condition{Min: t.Texts[0]}
	case t.Op == scan.Before:
		return client.Condition{Max: t.Texts[0]}
	case !isList(t) || len(t.Texts)+len(t.Ranges) > where.MaxValues:
		return c
	}
	for _, text := range t.Texts {
		c.In = append(c.In, text)
	}
	all := scan.Range{math.MaxUint64, 0}
	for _, r := range t.Ranges {
		all = scan.Range{min(all[0], r[0]), max(all[1], r[1])}
		if n, fits := cellOf(r[0], kind).n.Int64(); fits && r[0] == r[1] && kind.Class == scan.Integer {
			c.In = append(c.In, n)
		}
	}
	if len(c.In) == len(t.Texts)+len(t.Ranges) {
		return c
	}
	return client.Condition{Min: boundAt(all[0], kind, -1), Max: boundAt(all[1], kind, 1)}
}

// boundAt returns a value as segments' bounds have it, moved in some direction by any doubt. It is nil for an open side.
func boundAt(ordinal uint64, kind scan.Type, outward int64) any {
	value := cellOf(ordinal, kind)
	n, fits := value.n.Int64()
	if ordinal == 0 || ordinal == math.MaxUint64 || !fits {
		return nil
	}
	switch kind.Class {
	case scan.Integer:
		return n
	case scan.Decimal, scan.Double: // A file may have the column as a FLOAT.
		number := value.float + float64(n)/float64(tenTo(kind.Scale))
		return number + float64(outward)*(math.Abs(number)*1e-6+1e-37)
	case scan.Date:
		return n * (scan.Day / 1000)
	case scan.Timestamp:
		return scan.FloorDiv(n, 1000)
	case scan.Instant: // A file may have the column with no zone, and is then read in the query's.
		return scan.FloorDiv(n+outward*25*scan.Hour, 1000)
	}
	return nil
}
