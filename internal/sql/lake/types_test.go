package lake

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/apache/iceberg-go"
	"github.com/parquet-go/parquet-go"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/parquetfile"
	"github.com/tidemark/tidemark/internal/sql/schema"
	"github.com/tidemark/tidemark/internal/testkit"
)

// bench writes files of one row, and reads them as a server would.
type bench struct {
	t     *testing.T
	dir   string
	conn  *duck.Conn
	files int
}

func newBench(t *testing.T) *bench {
	b := &bench{t: t, dir: t.TempDir()}
	db := testkit.Must(duck.Open(duck.Config{Memory: 1 << 28, Dir: b.dir, IgnoreStatistics: true}))
	t.Cleanup(db.Close)
	b.conn = testkit.Must(db.Connect())
	t.Cleanup(b.conn.Close)
	return b
}

func (b *bench) newPath() string {
	b.files++
	return filepath.Join(b.dir, fmt.Sprint(b.files, ".parquet"))
}

func (b *bench) write(items string) string {
	path := b.newPath()
	testkit.Check(b.conn.Exec(b.t.Context(), "COPY (SELECT "+items+") TO "+duck.Text(path)))
	return path
}

// read returns the one column of a file as text, or else "refused".
func (b *bench) read(f File, path string) string {
	f.URI, f.Bytes, f.Rows = path, testkit.Must(os.Stat(path)).Size(), 1
	sql, _, err := f.Select(b.t.Context(), &Scratch{Dir: b.dir})
	var row []string
	if err == nil {
		row, err = b.conn.Row(b.t.Context(), "SELECT coalesce(v::VARCHAR, 'NULL') FROM ("+sql+") t(v)")
	}
	if err != nil {
		if b.t.Log(err); strings.Contains(err.Error(), "Binder Error") {
			return err.Error()
		}
		return "refused"
	}
	return row[0]
}

func fileWith(kind string) File {
	return File{Columns: &Columns{Fields: []Field{{Name: "v", Stored: []string{"v"}, Type: kind}}}}
}

func TestAStoredValueIsReadUnchangedOrNotAtAll(t *testing.T) {
	b := newBench(t)
	const id = "01234567-89ab-cdef-0123-456789abcdef"
	for _, c := range [][3]string{
		{"7::BIGINT", "INTEGER", "7"}, {"1::BIGINT << 40", "INTEGER", "refused"}, {"200::UTINYINT", "SMALLINT", "200"},
		{"2::DOUBLE", "BIGINT", "2"}, {"2.5::DOUBLE", "BIGINT", "refused"}, {"2.5", "BIGINT", "refused"}, {"'2'", "BIGINT", "refused"},
		{"0.5::FLOAT", "DOUBLE", "0.5"}, {"0.1::DOUBLE", "FLOAT", "refused"}, {"'nan'::FLOAT", "FLOAT", "nan"}, {"NULL::FLOAT", "FLOAT", "NULL"},
		{"(1::BIGINT << 53) + 1", "DOUBLE", "refused"}, {"1.25", "DECIMAL(38,2)", "1.25"}, {"1.25", "DECIMAL(9,1)", "refused"},
		{"true", "BOOLEAN", "true"}, {"2", "BOOLEAN", "refused"}, {"2", "VARCHAR", "refused"},
		{`'\x41é'`, "BLOB", `\x5Cx41\xC3\xA9`}, {"encode('é')", "VARCHAR", "é"}, {`'{"a":  1}'::JSON`, "VARCHAR", `{"a":  1}`},
		{"UUID '" + id + "'", "UUID", id}, {"UUID '" + id + "'::BLOB", "UUID", id},
		{"TIME '01:02:03'", "TIME", "01:02:03"}, {"TIMETZ '01:02:03+00'", "TIME", "01:02:03"}, {"TIME_NS '23:59:59.999999999'", "TIME", "refused"},
		{"DATE '2024-03-01'", "TIMESTAMP", "2024-03-01 00:00:00"}, {"TIMESTAMP '2024-03-01 12:00:00'", "DATE", "refused"},
		{"TIMESTAMP_MS '2024-03-01 12:00:00.001'", schema.Instant, "2024-03-01 12:00:00.001+00"},
	} {
		if got := b.read(fileWith(c[1]), b.write(c[0]+" AS v")); got != c[2] {
			t.Errorf("%s as %s: got %s, want %s", c[0], c[1], got, c[2])
		}
	}
}

func TestNanosecondsAreCutDown(t *testing.T) {
	b := newBench(t)
	for count, want := range map[int64]string{
		1704067199_999999999: "2023-12-31 23:59:59.999999", -1: "1969-12-31 23:59:59.999999", -1000: "1969-12-31 23:59:59.999999", 1<<63 - 1: "2262-04-11 23:47:16.854775",
	} {
		for _, zoned := range []bool{false, true} {
			path := b.newPath()
			columns := parquet.NewSchema("", parquet.Group{"v": parquet.TimestampAdjusted(parquet.Nanosecond, zoned)})
			testkit.Check(parquet.WriteFile(path, []map[string]any{{"v": count}}, columns))
			if got := b.read(fileWith(schema.Instant), path); got != want+"+00" {
				t.Errorf("%d, with a zone: %v: got %s", count, zoned, got)
			}
		}
	}
}

func TestAGeometrysBytesStayAsTheyAre(t *testing.T) {
	b := newBench(t)
	type row struct {
		V   []byte `parquet:"v"`
		Geo string `parquet:"geo"`
	}
	path, bigEndian := b.newPath(), "\x00\x00\x00\x00\x01"+strings.Repeat("\x40\x00\x00\x00\x00\x00\x00\x00", 2)
	note := parquet.KeyValueMetadata("geo", `{"version": "1.0.0", "primary_column": "v", "columns": {"v": {"encoding": "WKB", "geometry_types": []}}}`)
	testkit.Check(parquet.WriteFile(path, []row{{[]byte(bigEndian), "geo"}}, note))
	if got := b.read(fileWith("BLOB"), path); !strings.HasPrefix(got, `\x00\x00\x00\x00\x01@`) {
		t.Errorf("got %s", got)
	}
}

func TestAColumnIsTheFirstOfItsNamesThatAFileHas(t *testing.T) {
	b := newBench(t)
	mapped := File{Columns: &Columns{ByID: true, Fields: []Field{{ID: 2, Name: "price", Stored: []string{"price_fixed", "price"}, Type: "BIGINT"}}}}
	for items, want := range map[string]string{"999 AS price, 10 AS price_fixed": "10", "10 AS price_fixed, 999 AS price": "10", "10 AS price": "10", "10 AS PRICE": "NULL"} {
		if got := b.read(mapped, b.write(items)); got != want {
			t.Errorf("%s: got %s", items, got)
		}
	}
}

func TestDeltasNamesMatchInAnyCaseUnlessTwoDo(t *testing.T) {
	b := newBench(t)
	f := File{Columns: &Columns{Fields: []Field{{ID: 1, Name: "renamed", Stored: []string{"ab"}, Type: "BIGINT"}}}}
	if got := b.read(f, b.write("1 AS AB")); got != "1" {
		t.Errorf("with one: got %s", got)
	}
	path := b.newPath()
	testkit.Check(parquet.WriteFile(path, []struct{ AB, Ab int }{{1, 2}}))
	if got := b.read(f, path); got != "refused" {
		t.Errorf("with two: got %s", got)
	}
}

func TestAPartitionsValueStandsInForAFieldOfAStruct(t *testing.T) {
	b := newBench(t)
	address := Field{ID: 1, Name: "address", Stored: []string{"address"}, Nested: parquetfile.Struct, Fields: []Field{
		{ID: 2, Name: "city", Stored: []string{"city"}, Type: "VARCHAR"}, {ID: 3, Name: "country", Stored: []string{"country"}, Type: "VARCHAR"},
	}}
	l := icebergLog{metadata: new(icebergMetadata), table: &Columns{ByID: true, Fields: []Field{address}}}
	l.data = map[string]*icebergEntry{"a": {identities: map[int]Value{3: {Text: "fr"}}}}
	for items, want := range map[string]string{"{city: 'Lyon'} AS address": "{'city': Lyon, 'country': fr}", "1 AS other": "{'city': NULL, 'country': fr}"} {
		if got := b.read(*testkit.Must(l.file("a")), b.write(items)); got != want {
			t.Errorf("%s: got %s", items, got)
		}
	}
}

func TestAPartitionsValueIsNeverRounded(t *testing.T) {
	b := newBench(t)
	path := b.write("1 AS other")
	for _, c := range [][3]string{
		{"-2", "BIGINT", "-2"}, {"2.5", "BIGINT", "refused"}, {"1E+2", "DECIMAL(9,1)", "100.0"}, {"1.25", "DECIMAL(9,1)", "refused"},
		{"2024-03-01", "DATE", "2024-03-01"}, {"2024-03-01 12:00:00", "DATE", "refused"}, {"2023-12-31 23:59:59.999999999", "TIMESTAMP", "2023-12-31 23:59:59.999999"},
	} {
		f := fileWith(c[1])
		f.Partition = map[string]Value{"v": {Text: c[0]}}
		if got := b.read(f, path); got != c[2] {
			t.Errorf("%s as %s: got %s", c[0], c[1], got)
		}
	}
}

func TestADeltaPartitionIsNullOnlyIfNoEntryCouldBeItsOwn(t *testing.T) {
	for entries, want := range map[string]string{`{"n": "1"}`: "1", `{"N": "1"}`: "1", `{"n": null}`: "", `{}`: "", `{"other": "1"}`: "refused"} {
		l := newLog(t)
		l.save(deltaName(0), strings.Replace(deltaStart, `"id"`, `"partitionColumns": ["N"], "id"`, 1)+`{"add": {"path": "a", "partitionValues": `+entries+`}}`)
		got := "refused"
		if files, err := l.files(); err == nil {
			got = files["a"].Partition["n"].Text
		}
		if got != want {
			t.Errorf("%s: got %q", entries, got)
		}
	}
}

func TestAPartitionStaysTheSameWhenItsColumnIsPromoted(t *testing.T) {
	spec := icebergSpec{Fields: []partitionField{{ID: 1000, Source: 1, Transform: "identity"}}}
	for _, pair := range [][2]any{{float32(0.1), float64(float32(0.1))}, {int32(7), int64(7)}, {"a", []byte("a")}, {iceberg.Date(1), iceberg.Timestamp(86400e6)}} {
		var before, after icebergEntry
		before.setPartition(spec, map[int]any{1000: pair[0]})
		after.setPartition(spec, map[int]any{1000: pair[1]})
		if before.partition != after.partition {
			t.Errorf("%s is not %s", before.partition, after.partition)
		}
	}
}
