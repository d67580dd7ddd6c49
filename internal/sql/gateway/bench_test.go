package gateway

import (
	"bytes"
	"io"
	"testing"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/order"
	"github.com/tidemark/tidemark/internal/testkit"
)

// BenchmarkMillionRows times the steps from a server's columns to a client's JSON. Run it with -cpu 1.
func BenchmarkMillionRows(b *testing.B) {
	db := testkit.Must(duck.Open(duck.Config{Memory: 1 << 30}))
	defer db.Close()
	conn := testkit.Must(db.Connect())
	defer conn.Close()
	const sql = "SELECT 1768435200000 + 997 * i, '/page/' || hash(i) % 50, (hash(-i) % 1000)::INTEGER FROM range(1000000) r(i)"
	var rows, result bytes.Buffer
	testkit.Check(conn.Export(b.Context(), sql, &rows))
	testkit.Check(order.WriteResult(&result, rows.Bytes()))
	columns := testkit.Must(conn.Describe(b.Context(), sql))
	for name, step := range map[string]func(){
		"encode": func() { testkit.Check(order.WriteResult(io.Discard, rows.Bytes())) },
		"decode": func() { order.ReadResult(result.Bytes()) },
		"json": func() {
			a := Answer{Columns: columns}
			testkit.Check(a.Rows.Adopt(rows.Bytes(), len(columns)))
			testkit.Must(writeRows(io.Discard, nil, &a))
		},
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				step()
			}
		})
	}
}
