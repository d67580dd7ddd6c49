package server

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/testkit"
)

func TestALoadKeepsEachValue(t *testing.T) {
	r := newRig(t)
	conn := testkit.Must(r.checker.Connect())
	defer conn.Close()
	for i, value := range []string{
		"-9999999999999999999999999999.9999999999", "18446744073709551615::UBIGINT", "INTERVAL '14 months 3 days 1.5 s'", "repeat('f', 32)::UUID",
		`'{"a": 1.10,  "a":2}'::JSON`, `[{'a b': [NULL, []::INT[]], '"': MAP {1: 'é'}}, NULL]`, "TIMESTAMP_NS '1969-12-31 23:59:59.999999999'",
		"DATE '-infinity'", "DATE '0044-03-15 (BC)'", "'-0.0'::DOUBLE",
	} {
		id, path := uint64(i+1), testkit.Must(r.writePiece(t.Context(), 1, "SELECT "+value+" AS x")).path
		testkit.Check(r.loadFile(id, 1, testkit.Must(os.ReadFile(path))))
		want := testkit.Must(conn.Row(t.Context(), "SELECT x::VARCHAR, typeof(x) "+fromPaths(path)))
		if got, err := r.ask("x", want[1], id); got != want[0] {
			t.Errorf("%s became %s, %v", want, got, err)
		}
	}
}

// pyarrow wrote these files of one row: a decimal(76,38) beside a list of decimal(40,0), and a GeoParquet point that is NULL.
func TestALoadKeepsATypeOrNamesItsColumn(t *testing.T) {
	r := newRig(t)
	if err := r.loadFile(1, 1, testkit.Must(os.ReadFile("testdata/wide_decimal.parquet"))); err == nil || !strings.Contains(err.Error(), `"d" is a decimal`) {
		t.Errorf("a wide decimal gave %v", err)
	}
	testkit.Check(r.loadFile(2, 1, testkit.Must(os.ReadFile("testdata/null_geometry.parquet"))))
	if kind := r.replica(2).file.Stored[0].Type; kind != "GEOMETRY('OGC:CRS84')" {
		t.Errorf("a geometry became %s", kind)
	}
}

// Only a column with too many values for a dictionary is saved as differences, which can overflow.
func TestALoadKeepsManyDistinctValues(t *testing.T) {
	r := newRig(t)
	conn := testkit.Must(r.checker.Connect())
	defer conn.Close()
	values := []string{"repeat('é', i % 9) || i", "hash(i)::DOUBLE / -7", "hash(i)::FLOAT", "make_timestamp((hash(i) >> 2)::BIGINT * (i % 3 - 1))"}
	for bits := 1; bits <= 64; bits++ {
		kind := map[bool]string{true: "INTEGER", false: "BIGINT"}[bits <= 32]
		spread := fmt.Sprintf("(hash(i) >> %d)", 64-bits)
		// It leaps between the two ends of its range.
		leaping := fmt.Sprintf("if(i %% 2 = 0, i // 2 %% %d, %[1]d - i // 2 %% %[1]d)", uint64(1)<<bits-1)
		for _, value := range []string{spread, leaping} {
			values = append(values, value+"::U"+kind, fmt.Sprintf("(%s::HUGEINT - %d)::%s", value, uint64(1)<<(bits-1), kind))
		}
	}
	rows := "SELECT " + strings.Join(values, ", ") + " FROM (SELECT if(n % 97 = 96, NULL, n) AS i FROM range(5000) t(n))"
	path := testkit.Must(r.writePiece(t.Context(), 1, rows)).path
	testkit.Check(r.loadFile(2, 5000, testkit.Must(os.ReadFile(path))))
	changed := "SELECT count(*)::VARCHAR FROM (" + fromPaths(path) + " EXCEPT ALL " + fromFiles(r.replica(2)) + ")"
	if n := testkit.Must(conn.Row(t.Context(), changed))[0]; n != "0" {
		t.Errorf("%s rows changed", n)
	}
	encodings := "SELECT string_agg(DISTINCT encodings) FROM parquet_metadata('" + r.path(2, ".parquet") + "')"
	if used := testkit.Must(conn.Row(t.Context(), encodings))[0]; !strings.Contains(used, "DELTA_BINARY_PACKED") {
		t.Errorf("only %s were tried", used)
	}
}
