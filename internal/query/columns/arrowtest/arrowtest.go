// Package arrowtest writes and reads streams with Arrow's own library, for tests to hold package columns against.
package arrowtest

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math"
	"strings"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/apache/arrow-go/v18/arrow/ipc"
	"github.com/apache/arrow-go/v18/arrow/memory"

	"github.com/tidemark/tidemark/internal/testkit"
)

// Stream returns a stream with a batch for each JSON array of rows.
func Stream(fields []arrow.Field, batches []string, options ...ipc.Option) []byte {
	var out bytes.Buffer
	schema := arrow.NewSchema(fields, nil)
	w := ipc.NewWriter(&out, append(options, ipc.WithSchema(schema))...)
	for _, rows := range batches {
		batch, _, err := array.RecordFromJSON(memory.DefaultAllocator, schema, strings.NewReader(rows))
		testkit.Check(err)
		testkit.Check(w.Write(batch))
	}
	testkit.Check(w.Close())
	return out.Bytes()
}

// Read returns a stream's schema, and its rows as a JSON array. Dates and timestamps are their counts of units.
func Read(stream []byte) (*arrow.Schema, []byte, error) {
	r, err := ipc.NewReader(bytes.NewReader(stream))
	if err != nil {
		return nil, nil, err
	}
	defer r.Release()
	rows := []map[string]any{}
	for r.Next() {
		batch := r.RecordBatch()
		for i := range int(batch.NumRows()) {
			row := map[string]any{}
			for c, column := range batch.Columns() {
				row[batch.ColumnName(c)] = value(column, i)
			}
			rows = append(rows, row)
		}
	}
	return r.Schema(), testkit.Must(json.Marshal(rows)), r.Err()
}

func value(column arrow.Array, i int) any {
	if column.IsNull(i) {
		return nil
	}
	switch c := column.(type) {
	case *array.Decimal128:
		return json.Number(fmt.Sprintf("%ve-%d", c.Value(i).BigInt(), c.DataType().(*arrow.Decimal128Type).Scale))
	case *array.Timestamp:
		return int64(c.Value(i))
	case *array.Date32:
		return int64(c.Value(i))
	case *array.Date64:
		return int64(c.Value(i))
	case *array.Float64:
		if f := c.Value(i); math.IsNaN(f) || math.IsInf(f, 0) {
			return fmt.Sprint(f)
		}
	}
	return column.GetOneForMarshal(i)
}
