package schema

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

func TestDuringAgreesWithMillis(t *testing.T) {
	db := testkit.Must(duck.Open(duck.Config{Memory: 1 << 28}))
	t.Cleanup(db.Close)
	conn := testkit.Must(db.Connect())
	t.Cleanup(conn.Close)
	const times = `NULL, 'infinity', '-infinity', '1969-12-31', '1969-12-31 23:59:59.999', '1969-12-31 23:59:59.9999', '1970-01-01',
		'1970-01-01 00:00:00.000999999', '1970-01-01 00:00:00.001', '1970-01-01 00:00:01', '1970-01-02', '2200-01-01'`
	const counts = "NULL, '-9223372036854775808', '-1001', '-1', '0', '1', '999', '1000', '999999', '1000000', '9223372036854775807', '18446744073709551615'"
	edges := []int64{placement.NoStart, -1 << 62, -1, 0, 1, 1000, 86400_001, 1 << 62, placement.NoEnd}
	check := func(kind string, unit Unit, values string) {
		table := Table{Columns: []duck.Column{{Name: "t", Type: kind}}, Time: "t", Unit: unit}
		for i, start := range edges {
			for _, end := range edges[i+1:] {
				if start == placement.NoStart && end == placement.NoEnd {
					continue
				}
				slow := fmt.Sprintf("(%t OR millis >= %d) AND (%t OR millis < %d)", start == placement.NoStart, start, end == placement.NoEnd, end)
				wrong := testkit.Must(conn.Row(t.Context(), fmt.Sprintf("SELECT count(*)::VARCHAR, coalesce(list(t)::VARCHAR, '') FROM (SELECT TRY_CAST(v AS %s) AS t, %s AS millis FROM unnest([%s]) u(v)) WHERE (%s) IS DISTINCT FROM (%s)",
					kind, table.Millis("t"), values, table.During("t", Range{start, end}), slow)))
				if !slices.Equal(wrong, []string{"0", ""}) {
					t.Errorf("%s %s from %d to %d: they differ for %s", kind, unit, start, end, wrong[1])
				}
			}
		}
	}
	for _, kind := range []string{"DATE", "TIMESTAMP", "TIMESTAMP_S", "TIMESTAMP_MS", "TIMESTAMP_NS", Instant, NanoInstant} {
		check(kind, "", times)
	}
	for unit := range nanosIn {
		check("BIGINT", unit, counts)
	}
	check("UBIGINT", Nanoseconds, counts)
	check("INTEGER", Days, counts)
}
