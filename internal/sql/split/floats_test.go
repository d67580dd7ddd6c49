package split_test

import (
	"io"
	"testing"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/split"
	"github.com/tidemark/tidemark/internal/sql/sqltest"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestAServerKeepsOneNestedValueForEachGroup(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"DOUBLE", "VARIANT"} {
		rows := "SELECT {'country': range % 5, 'lat': (range / 7)::" + kind + ", 'city': repeat('x', 500)} AS geo FROM range"
		_, plan, _, err := newRig(t, map[string]string{"t": rows + "(9)"}).run(sqltest.Query{SQL: "SELECT geo.country, count(*) FROM t GROUP BY 1"}, seeded())
		testkit.Check(err)
		small := testkit.Must(duck.Open(duck.Config{Memory: 128 << 20}))
		t.Cleanup(small.Close)
		server := testkit.Must(small.Connect())
		t.Cleanup(server.Close)
		if err := server.Export(t.Context(), "WITH "+duck.Name(split.Share)+" AS ("+rows+"(400000)) "+plan.Parts[0].SQL, io.Discard); err != nil {
			t.Errorf("with a %s: %v", kind, err)
		}
	}
}

func TestGroupsAndDistinctRowsKeepTheSignOfAnyNestedZero(t *testing.T) {
	t.Parallel()
	r := newRig(t, map[string]string{"t": `SELECT ['0.0', '-0.0', '0.1', NULL][1 + range % 4]::DOUBLE AS z, [z::FLOAT] AS l, [z]::DOUBLE[1] AS a, MAP {'k': z} AS m,
		union_value(x := z) AS u, z::VARIANT AS v, {'v': v, 'DOUBLE, x': [{'z': z}]} AS s FROM range(400)`})
	for _, value := range []string{"l[1]", "a[1]", "m['k']", "u.x", "v::DOUBLE", "s.v::DOUBLE", `s."DOUBLE, x"[1].z`} {
		angle := "atan2(" + value + ", -1)"
		for _, sql := range []string{"SELECT DISTINCT " + angle + " FROM t", "SELECT " + angle + ", count(*) FROM t GROUP BY ALL"} {
			if valid, sent := r.check(sqltest.Query{SQL: sql}, seeded()); !valid || sent > 4*4 {
				t.Errorf("%s: servers sent %d rows", sql, sent)
			}
		}
	}
}
