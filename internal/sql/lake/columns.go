package lake

import (
	"errors"
	"fmt"
	"strings"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/parquetfile"
)

// Columns are a table's, and say how each is found in a file. They never change.
type Columns struct {
	Fields []Field
	// ByID finds fields by their ids, in a file that has ids. Otherwise they are found by [Field.Stored].
	ByID bool `json:",omitempty"`
	// PartitionFirst has a partition's value hide a stored column.
	PartitionFirst bool `json:",omitempty"`

	hash string
}

// Field is a column, or a part of one.
type Field struct {
	ID   int `json:",omitempty"`
	Name string
	// Stored are the names that files may have for it.
	Stored []string `json:",omitempty"`
	// Type is DuckDB's, for a field with no others in it.
	Type   string              `json:",omitempty"`
	Nested parquetfile.Nesting `json:",omitempty"`
	// Fields are a struct's, a list's element, or a map's key and value.
	Fields []Field `json:",omitempty"`
}

func newColumns(c Columns) (*Columns, error) {
	c.hash = hashOf(c)
	return &c, checkNames(c.Fields)
}

func checkNames(fields []Field) error {
	if len(fields) == 0 {
		return errors.New("its schema, or a struct in that, has no fields")
	}
	seen := map[string]bool{}
	for _, f := range fields {
		if seen[duck.Fold(f.Name)] {
			return unsupported("names that differ only in case (%q)", f.Name)
		}
		seen[duck.Fold(f.Name)] = true
		if f.Nested == "" {
			continue
		}
		if err := checkNames(f.Fields); err != nil {
			return err
		}
	}
	return nil
}

// SQL returns a SELECT that has these columns. It differs whenever a [File.Hash] would for their sake.
func (c *Columns) SQL() string {
	values := make([]string, len(c.Fields))
	for i, f := range c.Fields {
		values[i] = f.null() + " AS " + duck.Name(f.Name)
	}
	return "SELECT " + strings.Join(values, ", ") + " -- " + c.hash
}

func (f Field) null() string { return "CAST(NULL AS " + f.sqlType() + ")" }

func (f Field) sqlType() string {
	switch f.Nested {
	case parquetfile.List:
		return f.Fields[0].sqlType() + "[]"
	case parquetfile.Map:
		return fmt.Sprintf("MAP(%s, %s)", f.Fields[0].sqlType(), f.Fields[1].sqlType())
	case parquetfile.Struct:
		members := make([]string, len(f.Fields))
		for i, member := range f.Fields {
			members[i] = duck.Name(member.Name) + " " + member.sqlType()
		}
		return "STRUCT(" + strings.Join(members, ", ") + ")"
	}
	return f.Type
}

// decimalType reads decimal(P,S), which both formats write.
func decimalType(name string) (_ string, ok bool) {
	var digits, scale int
	_, err := fmt.Sscanf(strings.ReplaceAll(name, " ", ""), "decimal(%d,%d)", &digits, &scale)
	return fmt.Sprintf("DECIMAL(%d,%d)", digits, scale), err == nil
}
