package kafka

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/stream"
	"github.com/tidemark/tidemark/internal/testkit"
)

// queryRecords infers columns from the first record, and asks DuckDB about the rows of all.
func queryRecords(t *testing.T, expression string, values ...string) string {
	t.Helper()
	var fetched Fetched
	for i, value := range values {
		fetched.Records = append(fetched.Records, &kgo.Record{Offset: int64(i), Value: []byte(value)})
	}
	columns, origins := stream.Split(slices.Concat(stream.Fields(OwnColumns, ""), stream.Header{}.Infer(fetched.Values()[:1])))
	h := testkit.Must(HeaderOf(columns)).WithOrigins(origins)
	batch := fetched.Rows(h, nil, false)
	if batch.Stopped != nil {
		t.Fatal(batch.Stopped)
	}
	dir := t.TempDir()
	path := filepath.Join(dir, "rows.parquet")
	testkit.Check(h.Save(path, batch.Rows))
	db := testkit.Must(duck.Open(duck.Config{Memory: 1 << 30, Dir: dir}))
	defer db.Close()
	conn := testkit.Must(db.Connect())
	defer conn.Close()
	return testkit.Must(conn.Row(t.Context(), "SELECT ("+expression+")::VARCHAR FROM "+duck.Text(path)))[0]
}

func TestARecordMayBeginWithAByteOrderMark(t *testing.T) {
	if got := queryRecords(t, "list(x)", "\uFEFF"+`{"x":1}`, `{"x":2}`); got != "[1, 2]" {
		t.Errorf("its values are %s", got)
	}
}

func TestAColumnOfTextTakesAnyOtherValueAsItsJSON(t *testing.T) {
	got := queryRecords(t, "string_agg(coalesce(x, 'none'), '|')", `{"x":"ok"}`, `{"x": 2.50 }`, `{"x":true}`, `{"x":{"a":["b"]}}`, `{"x":null}`)
	if want := `ok|2.50|true|{"a":["b"]}|none`; got != want {
		t.Errorf("its values are %s, want %s", got, want)
	}
}

func TestATimeWithNanosecondsStaysAnInstant(t *testing.T) {
	got := queryRecords(t, "[typeof(x), epoch_ns(x)::VARCHAR]", `{"x":"1970-01-01T02:00:00.000000001+02:00"}`)
	if got != "[TIMESTAMPTZ_NS, 1]" {
		t.Errorf("its type and value are %s", got)
	}
}
