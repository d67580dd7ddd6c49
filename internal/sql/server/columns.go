package server

// A server sees only some of a table's segments, so it cannot tell from them which columns the table has, or
// their types. The order says so, and every server then reads its segments in the same way.

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/schema"
	"github.com/tidemark/tidemark/placement"
)

// rowsOf returns SQL for some replicas' rows, with a table's columns.
func (e *engine) rowsOf(table *schema.Table, replicas []*replica) string {
	if len(replicas) == 0 {
		return "SELECT " + valuesIn(table, nil) + " LIMIT 0"
	}
	var alike [][]*replica
	for _, r := range replicas {
		i := slices.IndexFunc(alike, func(others []*replica) bool { return slices.Equal(others[0].columns, r.columns) })
		if i < 0 {
			i, alike = len(alike), append(alike, nil)
		}
		alike[i] = append(alike[i], r)
	}
	selects := make([]string, len(alike))
	for i, replicas := range alike {
		selects[i] = "SELECT " + valuesIn(table, replicas[0].columns) + " " + e.fromFiles(replicas...)
	}
	return strings.Join(selects, " UNION ALL ")
}

// fromFiles is for files that have the same columns, since DuckDB gives them all the first one's.
func (e *engine) fromFiles(replicas ...*replica) string {
	paths := make([]string, len(replicas))
	for i, r := range replicas {
		paths[i] = duck.Text(e.path(r.ID, ".parquet"))
	}
	return "FROM read_parquet([" + strings.Join(paths, ", ") + "], hive_partitioning = false)"
}

// valuesIn selects a table's columns from a segment's. One that it lacks is NULL. To read a value that the table's type would change is an error.
func valuesIn(table *schema.Table, columns []duck.Column) string {
	segment := schema.Table{Columns: columns}
	values := make([]string, len(table.Columns))
	for i, want := range table.Columns {
		have, found := segment.Column(want.Name)
		value := duck.Name(have.Name)
		switch {
		case !found:
			value = "CAST(NULL AS " + want.Type + ")"
		case have.Type != want.Type:
			cast := fmt.Sprintf("CAST(%s AS %s)", value, want.Type)
			changed := fmt.Sprintf("CAST(%s AS %s) IS DISTINCT FROM %s", cast, have.Type, value)
			if strings.Contains(have.Type+want.Type, "BLOB") {
				// Between bytes and text a cast writes or reads escapes such as \xC3, and the way back hides that.
				changed += fmt.Sprintf(` OR contains(%s::VARCHAR, '\x')`, value)
			}
			why := fmt.Sprintf("column %q is %s in a segment, and has a value that %s would change", want.Name, have.Type, want.Type)
			value = fmt.Sprintf("CASE WHEN %s THEN error(%s) ELSE %s END", changed, duck.Text(why), cast)
		}
		values[i] = value + " AS " + duck.Name(want.Name)
	}
	return strings.Join(values, ", ")
}

// within narrows rows to a range. A row with no time is on neither side of a hybrid table's
// boundary: to leave it out could lose it, and to take it could count it twice.
func within(table *schema.Table, rows string, start, end int64) string {
	millis := table.Millis(duck.Name(table.Time))
	condition := "true"
	if start != placement.NoStart {
		condition += fmt.Sprintf(" AND %s >= %d", millis, start)
	}
	if end != placement.NoEnd {
		condition += fmt.Sprintf(" AND %s < %d", millis, end)
	}
	return fmt.Sprintf("FROM (%s) WHERE CASE WHEN %s IS NULL THEN error('a row of a hybrid table has no time') ELSE %s END", rows, duck.Name(table.Time), condition)
}
