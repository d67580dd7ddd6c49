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
	// anyCase says that names are Delta's, which match in any case.
	anyCase bool
	// members are its partition's values for the fields of structs, by their ids.
	members map[int]Value
	// from names its columns c0, c1 and so on, and each row's position, all under the alias.
	from, alias string
}

func fromParquet(path string) string {
	return "FROM read_parquet(" + duck.Text(path) + ", hive_partitioning = false)"
}

// openStored takes a fetched copy, which it may change.
func openStored(path, alias string, table *Columns) (*storedFile, error) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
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
	if err := foot.HideGeoNote(file, info.Size()); err != nil {
		return nil, err
	}
	s := &storedFile{rows: foot.Rows(), alias: alias, anyCase: !table.ByID}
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
func (s *storedFile) place(want Field, among []parquetfile.Field) (int, error) {
	if s.byID {
		return onlyMatch(want, among, func(f parquetfile.Field) bool { return f.ID == want.ID })
	}
	// A rename adds its name at the end. So a file that has two of them is from when the later one was another field's.
	for _, name := range want.Stored {
		if i, err := onlyMatch(want, among, func(f parquetfile.Field) bool { return f.Name == name }); i >= 0 {
			return i, err
		}
	}
	return onlyMatch(want, among, func(f parquetfile.Field) bool {
		return s.anyCase && slices.ContainsFunc(want.Stored, func(name string) bool { return strings.EqualFold(f.Name, name) })
	})
}

func onlyMatch(want Field, among []parquetfile.Field, matches func(parquetfile.Field) bool) (int, error) {
	i := slices.IndexFunc(among, matches)
	if i >= 0 && slices.ContainsFunc(among[i+1:], matches) {
		return i, fmt.Errorf("two of its fields could be the table's %q", want.Name)
	}
	return i, nil
}

// column returns SQL for one of the table's columns, in its type.
func (s *storedFile) column(want Field) (sql string, found bool, err error) {
	i, err := s.place(want, s.fields)
	switch {
	case err != nil:
	case i < 0:
		sql, err = s.absent(want)
	default:
		sql, err = s.convert(fmt.Sprintf("%s.c%d", s.alias, i), s.fields[i], want, 0)
	}
	return sql, i >= 0, err
}

// absent returns SQL for a field that the file lacks. That is NULL, unless its partition has a value for it, or for a field in it.
func (s *storedFile) absent(want Field) (string, error) {
	if shared, isShared := s.members[want.ID]; isShared {
		return shared.sql(want)
	}
	if want.Nested == parquetfile.Struct && s.sharesWithin(want) {
		return s.structOf("", parquetfile.Field{}, want, 0)
	}
	return want.null(), nil
}

func (s *storedFile) sharesWithin(f Field) bool {
	shared, isShared := s.members[f.ID]
	return isShared && !shared.Null || slices.ContainsFunc(f.Fields, s.sharesWithin)
}

func (s *storedFile) convert(value string, have parquetfile.Field, want Field, depth int) (string, error) {
	if have.Nested != want.Nested && have.Kind != parquetfile.Null {
		return "", fmt.Errorf("its field %q is not nested as the table's %q is", have.Name, want.Name)
	}
	each := fmt.Sprint("each", depth)
	switch have.Nested {
	case parquetfile.List:
		element, err := s.convert(each, have.Fields[0], want.Fields[0], depth+1)
		return fmt.Sprintf("list_transform(%s, lambda %s: %s)", value, each, element), err
	case parquetfile.Map:
		key, badKey := s.convert("struct_extract("+each+", 'key')", have.Fields[0], want.Fields[0], depth+1)
		held, badValue := s.convert("struct_extract("+each+", 'value')", have.Fields[1], want.Fields[1], depth+1)
		return fmt.Sprintf("map_from_entries(list_transform(map_entries(%s), lambda %s: {'key': %s, 'value': %s}))", value, each, key, held), errors.Join(badKey, badValue)
	case parquetfile.Struct:
		members, err := s.structOf(value, have, want, depth)
		return fmt.Sprintf("CASE WHEN %s IS NOT NULL THEN %s END", value, members), err
	}
	return convertValue(value, have, want)
}

func (s *storedFile) structOf(value string, have parquetfile.Field, want Field, depth int) (string, error) {
	members := make([]string, len(want.Fields))
	for i, member := range want.Fields {
		at, err := s.place(member, have.Fields)
		if err != nil {
			return "", err
		}
		var sql string
		if at < 0 {
			sql, err = s.absent(member)
		} else {
			sql, err = s.convert(fmt.Sprintf("struct_extract_at(%s, %d)", value, at+1), have.Fields[at], member, depth)
		}
		if err != nil {
			return "", err
		}
		members[i] = duck.Text(member.Name) + ": " + sql
	}
	return "{" + strings.Join(members, ", ") + "}", nil
}
