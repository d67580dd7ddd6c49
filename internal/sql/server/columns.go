package server

// A server sees only some of a table's segments, so it cannot tell from them which columns the table has, or
// their types. The order says so, and every server then reads its segments in the same way.

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/kafka"
	"github.com/tidemark/tidemark/internal/sql/order"
	"github.com/tidemark/tidemark/internal/sql/schema"
)

// rowsOf returns SQL for those of some replicas' rows that a filter shows, with a table's columns. during is as for [replica.shown].
func (e *engine) rowsOf(table *schema.Table, columns []duck.Column, filter order.Filter, during schema.Range, terms *order.Terms, replicas []*replica) string {
	if len(replicas) == 0 {
		return "SELECT " + valuesIn(table, columns, new(replica), terms) + " LIMIT 0"
	}
	var alike [][]*replica
	places := map[[sha256.Size]byte]int{}
	for _, r := range replicas {
		i, found := places[r.shape]
		if !found {
			i, alike = len(alike), append(alike, nil)
			places[r.shape] = i
		}
		alike[i] = append(alike[i], r)
	}
	selects := make([]string, len(alike))
	for i, replicas := range alike {
		// The filter comes before the other columns' casts, which could fail on a hidden row.
		where := replicas[0].shown(table, filter, during, terms)
		selects[i] = "SELECT " + valuesIn(table, columns, replicas[0], terms) + " " + fromFiles(replicas...) + where
	}
	return filter.Fence(columns, union(selects))
}

// unskipped keeps a statement's conditions from the statistics of files that have instants in nanoseconds.
// DuckDB casts such a least or greatest value as in UTC, and then skips rows that match. It moves no condition past a LIMIT.
func unskipped(rows string, table *schema.Table, replicas []*replica) string {
	stores := func(r *replica) bool { return (&schema.Table{Columns: r.file.Stored}).HasNanoInstants() }
	if table.HasNanoInstants() || slices.ContainsFunc(replicas, stores) {
		return fmt.Sprintf("FROM (%s) LIMIT %d", rows, int64(1)<<61)
	}
	return rows
}

// union makes a balanced tree, since each Hive folder has a SELECT and DuckDB limits a statement's depth.
func union(selects []string) string {
	if len(selects) == 1 {
		return selects[0]
	}
	half := len(selects) / 2
	return "(" + union(selects[:half]) + ") UNION ALL (" + union(selects[half:]) + ")"
}

// fromFiles is for files that have the same columns, since DuckDB gives them all the first one's.
func fromFiles(replicas ...*replica) string {
	var paths []string
	for _, r := range replicas {
		for _, p := range r.pieces {
			paths = append(paths, p.path)
		}
	}
	return fromPaths(paths...)
}

func fromPaths(paths ...string) string {
	texts := make([]string, len(paths))
	for i, path := range paths {
		texts[i] = duck.Text(path)
	}
	return "FROM read_parquet([" + strings.Join(texts, ", ") + "], hive_partitioning = false)"
}

// valuesIn selects some of a table's columns from a segment's.
func valuesIn(table *schema.Table, columns []duck.Column, r *replica, terms *order.Terms) string {
	values := make([]string, len(columns))
	for i, want := range columns {
		values[i] = r.value(table, want, terms) + " AS " + duck.Name(want.Name)
	}
	return strings.Join(values, ", ")
}

// value fails only a statement that reads a barred column.
func (r *replica) value(table *schema.Table, want duck.Column, terms *order.Terms) string {
	if why := r.whyBarred(want.Name, terms); why != "" {
		return "CAST(error(" + duck.Text(why) + ") AS " + want.Type + ")"
	}
	return valueIn(table, want, r.file)
}

// valueIn is NULL for a column that a segment lacks. To read a value that the table's type would change is an error.
func valueIn(table *schema.Table, want duck.Column, file schema.File) string {
	value, have := file.Value(want.Name)
	unlike := slices.Contains(table.Unlike, duck.Fold(want.Name))
	switch constant, inPath := file.Constant(want.Name); {
	case unlike && schema.IsFloat(have) && want.Type == "VARCHAR":
		why := fmt.Sprintf("column %q is text in the live half, and has a whole %s in the history, whose text may or may not end in .0: save it as text", want.Name, have)
		return fmt.Sprintf("CASE WHEN %s = trunc(%[1]s) THEN error(%s) ELSE %[1]s::VARCHAR END", value, duck.Text(why))
	case (unlike || duck.Fold(want.Name) == duck.Fold(table.Time)) && schema.IsZoned(want.Type) && schema.IsTemporal(have) && !schema.IsZoned(have):
		// These times are in UTC, as a stream's are, since that is how the segment's range was checked.
		plain := converted(value, have, duck.Column{Name: want.Name, Type: "TIMESTAMP"})
		return converted("timezone('UTC', "+plain+")", schema.Instant, want)
	case inPath && (have == "" || want.Type == "VARCHAR" || have == "TIMESTAMP" && schema.IsZoned(want.Type)):
		return constant.As(want.Type) // The folder's own text says more than its type does, such as a zone.
	case have == "":
		return "CAST(NULL AS " + want.Type + ")"
	case have == "JSON" && want.Type == "VARCHAR": // A cast would keep a string's quotes, which a row of text never had.
		return fmt.Sprintf("CASE WHEN json_type(%s) = 'VARCHAR' THEN json_extract_string(%[1]s, '$') ELSE %[1]s::VARCHAR END", value)
	case schema.IsZoned(have) && (want.Type == "VARCHAR" || want.Type == "JSON") && file.StoredAs(kafka.TimeColumn).Name != "":
		return instantAsText(value, have, want.Type)
	case have == "DOUBLE" && want.Type == "VARCHAR" && file.StoredAs(kafka.TimeColumn).Name != "":
		// A column of integers widens by itself, and a whole number must have one text in the files from before that and after.
		return `regexp_replace(` + value + `::VARCHAR, '\.0$', '')`
	case have != want.Type:
		return converted(value, have, want)
	}
	return value
}

// instantAsText writes a topic's sealed time in RFC 3339, as its record did, and in UTC. A cast would go by the query's zone.
func instantAsText(value, have, want string) string {
	plain := "make_timestamp(epoch_us(" + value + "))"
	if have == schema.NanoInstant {
		plain = "make_timestamp_ns(epoch_ns(" + value + "))"
	}
	text := "(replace(" + plain + "::VARCHAR, ' ', 'T') || 'Z')"
	if want == "JSON" {
		return "to_json" + text
	}
	return text
}

// converted tries each cast, since one that failed would quote a value, perhaps of a row that the client may not see.
func converted(value, have string, want duck.Column) string {
	cast := fmt.Sprintf("TRY_CAST(%s AS %s)", value, want.Type)
	back := cast
	// A cast to an instant goes by the query's zone, where some hours do not exist. So only lost digits count as a change.
	switch {
	case want.Type == schema.NanoInstant && have == "TIMESTAMP_NS":
		back = value
	case schema.IsZoned(want.Type) && schema.IsTemporal(have) && !schema.IsZoned(have):
		// Straight to nanoseconds, it would go by UTC.
		cast = fmt.Sprintf("TRY_CAST(TRY_CAST(%s AS TIMESTAMPTZ) AS %s)", value, want.Type)
		back = fmt.Sprintf("TRY_CAST(%s AS TIMESTAMP)", value)
	case schema.IsZoned(have) && schema.IsTemporal(want.Type) && !schema.IsZoned(want.Type):
		cast = fmt.Sprintf("TRY_CAST(timezone('UTC', %s) AS %s)", value, want.Type)
		back = "timezone('UTC', TRY_CAST(" + cast + " AS TIMESTAMP))"
	}
	changed := fmt.Sprintf("TRY_CAST(%s AS %s) IS DISTINCT FROM %s", back, have, value)
	changed += fmt.Sprintf(" OR %s IS NULL AND %s IS NOT NULL", cast, value)
	if strings.Contains(have+want.Type, "BLOB") {
		// Between bytes and text a cast writes or reads escapes such as \xC3, and the way back hides that.
		changed += fmt.Sprintf(` OR contains(%s::VARCHAR, '\x')`, value)
	}
	why := fmt.Sprintf("column %q is %s in a segment, and has a value that %s would change", want.Name, have, want.Type)
	return fmt.Sprintf("CASE WHEN %s THEN error(%s) ELSE %s END", changed, duck.Text(why), cast)
}
