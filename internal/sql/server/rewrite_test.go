package server

import (
	"os"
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
