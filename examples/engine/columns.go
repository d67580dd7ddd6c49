package main

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// DuckDB gives a column one type over all that it reads together, even if values are lost on the way:
// beside a DOUBLE, long ids are rounded. An answer would then depend on which segments share a server.

// A column is one of a segment's.
type column struct {
	name, kind string
	allNull    bool // Then its type is only its writer's guess.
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
	file := fromParquet(s.path(id, ".parquet"))
	columns, err := s.columnsOf(ctx, file)
	if err != nil {
		return err
	}
	allNull := make([]any, len(columns))
	for i := range columns {
		allNull[i] = &columns[i].allNull
	}
	if err := s.db.QueryRowContext(ctx, `SELECT count(COLUMNS(*)) = 0 `+file).Scan(allNull...); err != nil {
		return err
	}
	s.columns.Store(id, columns)
	return nil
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

// unite returns SQL for the rows of all the parts. Where a column has several types, to read it is an error.
// Queries of other columns are not affected.
func unite(parts []part) string {
	kinds := map[string][]string{} // Of each column, where it has values.
	for _, p := range parts {
		for _, c := range p.columns {
			if name, kind := foldCase(c.name), widened(c.kind); !c.allNull && !slices.Contains(kinds[name], kind) {
				kinds[name] = append(kinds[name], kind)
			}
		}
	}
	var selects, refusals []string
	for _, p := range parts {
		var casts []string
		for _, c := range p.columns {
			name := quote(c.name, `"`)
			if others := kinds[foldCase(c.name)]; c.allNull && len(others) > 0 {
				casts = append(casts, "NULL::"+others[0]+" AS "+name)
			} else if kind := widened(c.kind); kind != c.kind {
				casts = append(casts, name+"::"+kind+" AS "+name)
			}
		}
		selects = append(selects, replacing(casts, p.rows))
	}
	for _, name := range slices.Sorted(maps.Keys(kinds)) {
		if len(kinds[name]) > 1 {
			why := fmt.Sprintf("column %q is %s in different segments, and no type keeps all their values as they are", name, strings.Join(kinds[name], " and "))
			refusals = append(refusals, fmt.Sprintf("CASE WHEN %s IS NULL THEN %[1]s ELSE error(%s) END AS %[1]s", quote(name, `"`), quote(why, `'`)))
		}
	}
	return replacing(refusals, strings.Join(selects, " UNION ALL BY NAME "))
}

func replacing(columns []string, rows string) string {
	if len(columns) == 0 {
		return rows
	}
	return "SELECT * REPLACE (" + strings.Join(columns, ", ") + ") FROM (" + rows + ")"
}

// widened returns the type as which a column is read. An integer's size shows in its hash and its bits,
// so a small one is widened even if no larger is beside it: that may be on another server.
func widened(kind string) string {
	if slices.Contains([]string{"TINYINT", "SMALLINT", "INTEGER", "UTINYINT", "USMALLINT", "UINTEGER"}, strings.TrimRight(kind, "[]")) {
		return "BIGINT" + kind[len(strings.TrimRight(kind, "[]")):]
	}
	return kind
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
