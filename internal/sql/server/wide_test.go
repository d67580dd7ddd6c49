package server

import (
	"fmt"
	"testing"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/stream"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestAWideStreamsMergedPieceHasRowGroupsThatFitInMemory(t *testing.T) {
	r, wide := newRig(t), new(replica)
	var columns []duck.Column
	for i := range 500 {
		columns = append(columns, duck.Column{Name: fmt.Sprint("f", i), Type: "BOOLEAN"})
	}
	h := testkit.Must(stream.ParseHeader(stream.Header{Columns: columns}.Line()))
	var rows stream.Rows
	for row := h.NewRow(); rows.Len() < 8000; {
		h.Add(&rows, row, 8000)
	}
	for range 3 {
		wide.pieces = append(wide.pieces, testkit.Must(r.makePiece(rows.Len(), func(path string) error { return h.Save(path, rows) })))
	}
	wide.cursor.Header = h
	testkit.Must(r.merge(t.Context(), wide))
	conn := testkit.Must(r.checker.Connect())
	defer conn.Close()
	got, err := conn.Row(t.Context(), "SELECT num_rows::VARCHAR, num_row_groups::VARCHAR FROM parquet_file_metadata("+duck.Text(wide.pieces[0].path)+")")
	if fmt.Sprint(got) != "[24000 2]" {
		t.Errorf("its rows and groups are %v, %v", got, err)
	}
}
