package server

import (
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
