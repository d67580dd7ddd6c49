package sql

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/parquet-go/parquet-go"

	"github.com/tidemark/tidemark/internal/testkit"
)

// writeRow can give a column no name, as DuckDB cannot. That column comes first.
func (s *scene) writeRow(name string, row map[string]any) {
	columns := parquet.Group{}
	for column := range row {
		columns[column] = parquet.Int(64)
	}
	var file bytes.Buffer
	testkit.Check(parquet.Write(&file, []map[string]any{row}, parquet.NewSchema("row", columns)))
	testkit.Check(os.MkdirAll(filepath.Dir(s.path(name)), 0o750))
	testkit.Check(os.WriteFile(s.path(name), file.Bytes(), 0o600))
}

func TestColumnsWithNoNameAreOneWhateverTheirPlaces(t *testing.T) {
	s := newScene(t, "--time", "t=a")
	s.write("t/1.parquet", "SELECT 1::BIGINT AS a, 5::BIGINT AS C0")
	s.writeRow("t/2.parquet", map[string]any{"": int64(10), "a": int64(2)})
	s.writeRow("t/3.parquet", map[string]any{"": int64(20), "a": int64(3), "b": int64(4)})
	s.sync("t")
	s.check("FROM t")
	s.checkReads(1, "SELECT C2 FROM t WHERE a = 3")
	s.remove("t/1.parquet")
	s.sync("t")
	s.check("FROM t")
}
