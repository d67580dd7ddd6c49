package order

import (
	"fmt"
	"maps"
	"regexp"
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

// And returns a filter that shows the rows which both do.
func (f Filter) And(other Filter) Filter {
	both := Filter{}
	maps.Copy(both, f)
	for name, values := range other {
		if own, ok := f[name]; ok {
			values = slices.DeleteFunc(slices.Clone(values), func(value string) bool { return !slices.Contains(own, value) })
		}
		both[name] = values
	}
	return both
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

// Condition holds for the rows that a filter with some columns shows. value gives SQL for a column.
func (f Filter) Condition(value func(name string) string) string {
	var conditions []string
	for name, values := range f {
		texts := make([]string, len(values))
		for i, value := range values {
			texts[i] = duck.Text(value)
		}
		conditions = append(conditions, fmt.Sprintf("CAST(%s AS VARCHAR) IN (%s)", value(name), strings.Join(texts, ", ")))
	}
	return strings.Join(conditions, " AND ")
}

// Fence returns SQL for rows that have been through [Filter.Condition], such that nothing else is worked out before that.
//
// DuckDB would merge the user's conditions with these, and promises no order among them. A cast that
// failed on a hidden row would quote its value. It moves no condition past a LIMIT, however large.
//
// A filter only marks rows as left out, and their lists' items stay beside the others'. A cast or a
// function may work on all of those items at once. A lambda's result is a copy, at every depth, of the rows that are left.
//
// A file's least and greatest values are also those of hidden rows. DuckDB drops a condition that they rule out, with whatever
// would fail beside it, so a search by halves could spell them. It knows no bounds for a union with rows of which it knows nothing.
func (f Filter) Fence(columns []duck.Column, rows string) string {
	if len(f) == 0 {
		return rows
	}
	values, none := make([]string, len(columns)), make([]string, len(columns))
	for i, column := range columns {
		none[i] = "unnest([]::" + column.Type + "[])"
		values[i] = duck.Name(column.Name)
		if holdsList.MatchString(column.Type) {
			values[i] = fmt.Sprintf("list_transform([%s], lambda x: x)[1] AS %[1]s", values[i])
		}
	}
	return fmt.Sprintf("SELECT %s FROM ((%s) UNION ALL SELECT %s) LIMIT %d", strings.Join(values, ", "), rows, strings.Join(none, ", "), int64(1)<<61)
}

// holdsList matches each type that DuckDB keeps in lists. A field's name can match too, which costs only a copy.
var holdsList = regexp.MustCompile(`\[|\b(MAP|VARIANT)\b`)
