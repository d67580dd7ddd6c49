package lake

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/parquet-go/parquet-go"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/parquetfile"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestBareRepeatedFieldsAreListsAndUnmarkedBytesAreText(t *testing.T) {
	type pair struct{ A, B int32 }
	type row struct {
		Numbers []int32
		Pairs   []pair
		Text    []byte
	}
	dir := t.TempDir()
	path := filepath.Join(dir, "old.parquet")
	testkit.Check(parquet.WriteFile(path, []row{{[]int32{1, 2}, []pair{{3, 4}}, []byte("é")}}))
	second := Field{Nested: parquetfile.Struct, Fields: []Field{{Name: "B", Stored: []string{"B"}, Type: "BIGINT"}}}
	f := File{URI: path, Bytes: testkit.Must(os.Stat(path)).Size(), Rows: 1, Columns: &Columns{Fields: []Field{
		{Name: "Numbers", Stored: []string{"Numbers"}, Nested: parquetfile.List, Fields: []Field{{Type: "BIGINT"}}},
		{Name: "Pairs", Stored: []string{"Pairs"}, Nested: parquetfile.List, Fields: []Field{second}},
		{Name: "Text", Stored: []string{"Text"}, Type: "VARCHAR"},
	}}}
	sql, _, err := f.Select(t.Context(), &Scratch{Dir: dir})
	testkit.Check(err)
	db := testkit.Must(duck.Open(duck.Config{Memory: 1 << 28, Dir: dir}))
	defer db.Close()
	conn := testkit.Must(db.Connect())
	defer conn.Close()
	got := testkit.Must(conn.Row(t.Context(), "SELECT t::VARCHAR FROM ("+sql+") t"))[0]
	if want := "{'Numbers': [1, 2], 'Pairs': [{'B': 4}], 'Text': é}"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}
