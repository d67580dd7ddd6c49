package order

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/schema"
)

// Filter shows a row only if, for each column that it names, the row's value as text is one of those listed.
// It is data and not SQL, so a tenant's name cannot change its meaning, and testing a row cannot fail.
type Filter map[string][]string

// Check finds why a table cannot be filtered so. Other types have no single text for a value.
func (f Filter) Check(table *schema.Table) error {
	for name, values := range f {
		column, _ := table.Column(name)
		if len(values) == 0 || !schema.IsInteger(column.Type) && !slices.Contains([]string{"VARCHAR", "UUID", "BOOLEAN"}, column.Type) {
			return fmt.Errorf("a filter on %q needs values, and a column of text, integers, UUIDs or booleans", name)
		}
	}
	return nil
}

// Keys returns the only values of a table's key that the filter shows, or nil.
func (f Filter) Keys(table *schema.Table) []string {
	for _, name := range slices.Sorted(maps.Keys(f)) {
		if duck.Fold(name) == duck.Fold(table.Key) {
			return f[name]
		}
	}
	return nil
}

// Apply returns SQL for those of some rows that the filter shows.
//
// DuckDB would merge the user's conditions with these, and promises no order among them. A cast that
// failed on a hidden row would quote its value. It moves no condition past a LIMIT, however large.
func (f Filter) Apply(rows string) string {
	if len(f) == 0 {
		return rows
	}
	var conditions []string
	for name, values := range f {
		texts := make([]string, len(values))
		for i, value := range values {
			texts[i] = duck.Text(value)
		}
		conditions = append(conditions, fmt.Sprintf("CAST(%s AS VARCHAR) IN (%s)", duck.Name(name), strings.Join(texts, ", ")))
	}
	return fmt.Sprintf("FROM (%s) WHERE %s LIMIT %d", rows, strings.Join(conditions, " AND "), int64(1)<<61)
}
