package lake

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/parquetfile"
)

// storedFile finds a table's fields in a Parquet file.
type storedFile struct {
	fields []parquetfile.Field
	rows   int64
	byID   bool
	// from names its columns c0, c1 and so on, and each row's position, all under the alias.
	from, alias string
}

func fromParquet(path string) string {
	return "FROM read_parquet(" + duck.Text(path) + ", hive_partitioning = false)"
}

func openStored(path, alias string, table *Columns) (*storedFile, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	foot, err := parquetfile.ReadFooter(file, info.Size())
	if err != nil {
		return nil, err
	}
	s := &storedFile{rows: foot.Rows(), alias: alias}
	if s.fields, err = foot.Fields(); err != nil {
		return nil, err
	}
	s.byID = table.ByID && slices.ContainsFunc(s.fields, func(f parquetfile.Field) bool { return f.ID != 0 })
	isMapped := slices.ContainsFunc(table.Fields, func(f Field) bool { return f.Stored != nil })
	if table.ByID && !s.byID && (!isMapped || table.PartitionFirst) {
		return nil, errors.New("it has no field ids, and its table has no mapping of names")
	}
	var names strings.Builder
	for i := range s.fields {
		fmt.Fprintf(&names, "c%d, ", i)
	}
	// Each statement runs on one thread, so rows come in order. No filter can pass the window, so none meets the file's statistics.
	s.from = fmt.Sprintf("FROM (SELECT *, row_number() OVER () - 1 %s) %s(%sposition)", fromParquet(path), alias, &names)
	return s, nil
}

// place returns where a field is among some of the file's, or -1.
func (s *storedFile) place(want Field, among []parquetfile.Field) int {
	if s.byID {
		return slices.IndexFunc(among, func(f parquetfile.Field) bool { return f.ID == want.ID })
	}
	if i := slices.IndexFunc(among, func(f parquetfile.Field) bool { return slices.Contains(want.Stored, f.Name) }); i >= 0 || want.ID != 0 {
		return i
	}
	// Delta's own names, unlike mapped ones, are of any case.
	return slices.IndexFunc(among, func(f parquetfile.Field) bool { return strings.EqualFold(f.Name, want.Name) })
}

// column returns SQL for one of the table's columns, in its type. One that the file lacks is NULL.
func (s *storedFile) column(want Field) (sql string, found bool, err error) {
	i := s.place(want, s.fields)
	if i < 0 {
		return want.null(), false, nil
	}
	sql, err = s.convert(fmt.Sprintf("%s.c%d", s.alias, i), s.fields[i], want, 0)
	return sql, true, err
}

func (s *storedFile) convert(value string, have parquetfile.Field, want Field, depth int) (string, error) {
	if have.Nested != want.Nested {
		return "", fmt.Errorf("its field %q is not nested as the table's %q is", have.Name, want.Name)
	}
	each := fmt.Sprint("each", depth)
	switch want.Nested {
	case parquetfile.List:
		element, err := s.convert(each, have.Fields[0], want.Fields[0], depth+1)
		return fmt.Sprintf("list_transform(%s, lambda %s: %s)", value, each, element), err
	case parquetfile.Map:
		key, badKey := s.convert("struct_extract("+each+", 'key')", have.Fields[0], want.Fields[0], depth+1)
		held, badValue := s.convert("struct_extract("+each+", 'value')", have.Fields[1], want.Fields[1], depth+1)
		return fmt.Sprintf("map_from_entries(list_transform(map_entries(%s), lambda %s: {'key': %s, 'value': %s}))", value, each, key, held), errors.Join(badKey, badValue)
	case parquetfile.Struct:
		return s.convertStruct(value, have, want, depth)
	}
	if have.Bytes && want.Type == "VARCHAR" { // A cast would write escapes.
		return "decode(" + value + ")", nil
	}
	return "CAST(" + value + " AS " + want.Type + ")", nil
}

func (s *storedFile) convertStruct(value string, have parquetfile.Field, want Field, depth int) (_ string, err error) {
	members := make([]string, len(want.Fields))
	for i, member := range want.Fields {
		sql := member.null()
		if at := s.place(member, have.Fields); at >= 0 {
			if sql, err = s.convert(fmt.Sprintf("struct_extract_at(%s, %d)", value, at+1), have.Fields[at], member, depth); err != nil {
				return "", err
			}
		}
		members[i] = duck.Text(member.Name) + ": " + sql
	}
	return fmt.Sprintf("CASE WHEN %s IS NOT NULL THEN {%s} END", value, strings.Join(members, ", ")), nil
}
