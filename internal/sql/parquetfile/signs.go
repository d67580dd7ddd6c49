package parquetfile

import (
	"slices"
	"strings"

	"github.com/parquet-go/parquet-go/format"
)

// parquet-java's writers for Protobuf and Thrift number the columns of plain files, and leave these notes. HVR numbers them too.
var numberingNotes = []string{"parquet.proto.class", "thrift.class"}

// SignOfTableFormat says what shows that a table format wrote the file, or is empty. A Delta table's files mostly have no sign.
func (f *Footer) SignOfTableFormat() string {
	columns := f.columns()
	numbersAnyway := strings.HasPrefix(f.CreatedBy, "HVR ") || slices.ContainsFunc(f.Notes, func(n note) bool { return slices.Contains(numberingNotes, n.Key) })
	switch {
	case slices.ContainsFunc(columns, func(e *format.SchemaElement) bool { return e.Name == "_hoodie_commit_time" }):
		return "the column _hoodie_commit_time, as a Hudi table's files do"
	case strings.HasPrefix(f.CreatedBy, "delta-rs "):
		return "the name of delta-rs as its writer, as a Delta table's files may"
	// Some writers give 0 or -1 for no id.
	case slices.ContainsFunc(columns, func(e *format.SchemaElement) bool { return e.FieldID > 0 }) && !numbersAnyway:
		return "field ids, as the files of an Iceberg, Paimon, DuckLake or Delta table do"
	}
	return ""
}
