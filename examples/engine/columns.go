package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// A server sees only some of a table's segments, so it cannot tell from them which columns the table has, or their types.
// The query says so, and every server then reads it in the same way.

// A column is one of a segment's.
type column struct{ name, kind string }

// A schema is the columns that a query gives its table. In JSON it is written as a stream's first line is.
type schema []field

// A field is a column of a schema.
type field struct {
	name string
	kind json.RawMessage
}

// UnmarshalJSON keeps the columns' order, which a map would lose.
func (s *schema) UnmarshalJSON(text []byte) error {
	in := json.NewDecoder(bytes.NewReader(text))
	if first, _ := in.Token(); first != json.Delim('{') {
		return errors.New("the columns are not an object")
	}
	for in.More() {
		name, _ := in.Token() // The text is valid JSON.
		f := field{name: fmt.Sprint(name)}
		if err := in.Decode(&f.kind); err != nil {
			return err
		}
		*s = append(*s, f)
	}
	return nil
}

// A part is a SELECT of some segments that have the same columns.
type part struct {
	rows    string
	columns []column
}

// columnsOf returns the columns of a statement, and reads none of its rows.
func (s *storage) columnsOf(ctx context.Context, statement string) (columns []column, _ error) {
	rows, err := s.db.QueryContext(ctx, `SELECT column_name, column_type FROM (DESCRIBE `+statement+`)`)
	if err != nil {
		return nil, err
	}
	defer rows.Close()
	for rows.Next() {
		var c column
		if err := rows.Scan(&c.name, &c.kind); err != nil {
			return nil, err
		}
		columns = append(columns, c)
	}
	return columns, rows.Err()
}

// describe records the columns of a replica's file.
func (s *storage) describe(ctx context.Context, id uint64) error {
	columns, err := s.columnsOf(ctx, fromParquet(s.path(id, ".parquet")))
	if err == nil {
		s.columns.Store(id, columns)
	}
	return err
}

// fileParts groups some replicas' files by their columns.
func (s *storage) fileParts(ids []uint64) (parts []part) {
	var paths [][]string
	for _, id := range ids {
		value, _ := s.columns.Load(id)
		columns, _ := value.([]column)
		i := slices.IndexFunc(parts, func(p part) bool { return slices.Equal(p.columns, columns) })
		if i < 0 {
			i, parts, paths = len(parts), append(parts, part{columns: columns}), append(paths, nil)
		}
		paths[i] = append(paths[i], s.path(id, ".parquet"))
	}
	for i := range parts {
		parts[i].rows = fromParquet(paths[i]...)
	}
	return parts
}

// unite returns SQL for the parts' rows that meet a condition, with the schema's columns.
func (s schema) unite(parts []part, condition string) string {
	var selects []string
	for _, p := range parts {
		var values []string
		for _, f := range s {
			values = append(values, f.valueIn(p)+" AS "+quote(f.name, `"`))
		}
		selects = append(selects, fmt.Sprintf("SELECT %s FROM (%s) WHERE %s", strings.Join(values, ", "), p.rows, condition))
	}
	return strings.Join(selects, " UNION ALL ")
}

// valueIn returns SQL for a field, which is null in a part that lacks it. To read a value that its type would change is an error.
func (f field) valueIn(p part) string {
	// The type is the user's text, so it is given to DuckDB as a string and never as SQL.
	null := "from_json('null', " + quote(string(f.kind), `'`) + ")"
	i := slices.IndexFunc(p.columns, func(c column) bool { return foldCase(c.name) == foldCase(f.name) })
	if i < 0 {
		return null
	}
	name, kind := quote(f.name, `"`), p.columns[i].kind
	if string(f.kind) == `"`+kind+`"` {
		return name
	}
	cast := fmt.Sprintf("cast_to_type(%s, %s)", name, null)
	why := fmt.Sprintf("column %q is %s in a segment, and has a value that %s would change", f.name, kind, f.kind)
	changed := fmt.Sprintf("cast_to_type(%s, %s) IS DISTINCT FROM %[2]s", cast, name)
	// Between bytes and text a cast writes or reads escapes such as \xC3, and the way back hides that.
	escaped := fmt.Sprintf(`typeof(%s) != typeof(%s) AND contains(typeof(%[1]s) || typeof(%[2]s), 'BLOB') AND contains(%[2]s::VARCHAR, '\x')`, null, name)
	return fmt.Sprintf("CASE WHEN (%s) OR (%s) THEN error(%s) ELSE %s END", changed, escaped, quote(why, `'`), cast)
}

// foldCase spells a name as DuckDB compares it, which folds only ASCII.
func foldCase(name string) string {
	return strings.Map(func(r rune) rune {
		if 'A' <= r && r <= 'Z' {
			return r + 'a' - 'A'
		}
		return r
	}, name)
}
