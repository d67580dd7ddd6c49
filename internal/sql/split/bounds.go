package split

// This file turns a part's conditions into those by which routers skip segments. As in prune.go, too wide a one costs only time.

import (
	"math"
	"slices"
	"strconv"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/query/where"
	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/schema"
	"github.com/tidemark/tidemark/internal/sql/syntax"
)

func (p *planner) whereOf(table *Table, alias string, conditions []syntax.Node) (found []client.Condition) {
	for _, name := range table.Bounded {
		column, _ := table.Column(name)
		for _, test := range impliedTests(conditions, alias, name) {
			c := p.valuesOf(column, test)
			switch c.Column = name; test.operator[0] {
			case '<':
				c.Min = nil
			case '>':
				c.Max = nil
			}
			if (c.Min != nil || c.Max != nil || c.In != nil) && len(found) < where.MaxConditions {
				found = append(found, c)
			}
		}
	}
	return found
}

// valuesOf returns a condition that holds each of a column's values which could equal one of a test's. In doubt it is empty.
func (p *planner) valuesOf(column duck.Column, t test) client.Condition {
	switch keys := keysOf(column, test{"=", t.values}); {
	case keys != nil && column.Type == "VARCHAR":
		return exactly(t, keys)
	case keys != nil && schema.IsInteger(column.Type):
		numbers := make([]int64, len(keys))
		for i, key := range keys {
			numbers[i], _ = strconv.ParseInt(key, 10, 64) // keysOf wrote it.
		}
		return exactly(t, numbers)
	case schema.IsNumber(column.Type):
		return p.numbersOf(column, t)
	case schema.IsTemporal(column.Type):
		start, end, ok := p.span(&schema.Table{Columns: []duck.Column{column}, Time: column.Name}, t)
		// A file may have the column with no zone, and is then read in the query's.
		slack, _ := slackBetween("TIMESTAMP", column.Type)
		if ok {
			return client.Condition{Min: start - slack, Max: end - 1 + slack}
		}
	}
	return client.Condition{}
}

func exactly[T string | int64](t test, values []T) (c client.Condition) {
	if t.operator != "=" || len(values) > where.MaxValues {
		return client.Condition{Min: slices.Min(values), Max: slices.Max(values)}
	}
	for _, value := range values {
		c.In = append(c.In, value)
	}
	return c
}

// A number that DuckDB converts to a FLOAT moves by less than floatShare of itself, or by less than floatLeast.
const floatShare, floatLeast = 1e-6, 1e-37

func (p *planner) numbersOf(column duck.Column, t test) (c client.Condition) {
	if len(t.values) > mostTimes {
		return c
	}
	least, most := math.Inf(1), math.Inf(-1)
	for _, value := range t.values {
		// DuckDB compares with the value itself, or with what the column's type makes of it.
		found := p.evaluate(value, "typeof(v), TRY_CAST(v AS DOUBLE)::VARCHAR, coalesce(TRY_CAST(v AS "+column.Type+")::DOUBLE, TRY_CAST(v AS DOUBLE))::VARCHAR")
		if _, bare := value.Literal("STRING"); found == nil || !bare && !schema.IsNumber(found[0]) {
			return c
		}
		for _, text := range found[1:] {
			number, err := schema.ParseNumber(text)
			if err != nil || math.Abs(number) > math.MaxFloat32 {
				return c
			}
			slack := math.Abs(number)*floatShare + floatLeast
			least, most = min(least, number-slack), max(most, number+slack)
		}
	}
	return client.Condition{Min: least, Max: most}
}
