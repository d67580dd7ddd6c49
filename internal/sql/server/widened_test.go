package server

import (
	"testing"

	"github.com/tidemark/tidemark/dataserver"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestASealedValueReadsAsTextAsALaterRowWouldInEveryZone(t *testing.T) {
	r := newRig(t)
	for i, c := range []struct{ stored, kind, want string }{
		{"TIMESTAMPTZ '2024-03-08 20:00:00Z'", "VARCHAR", "2024-03-08T20:00:00Z"},
		{"TIMESTAMPTZ '2024-03-08 20:00:00.25Z'", "JSON", `"2024-03-08T20:00:00.25Z"`},
		{"'2024-03-08 20:00:00.000000001Z'::TIMESTAMPTZ_NS", "VARCHAR", "2024-03-08T20:00:00.000000001Z"},
		{"NULL::TIMESTAMPTZ", "JSON", "none"},
		{"70::DOUBLE", "VARCHAR", "70"},
		{"7.05::DOUBLE", "VARCHAR", "7.05"},
		{`'"123"'::JSON`, "VARCHAR", "123"},
		{`'{"a":"b"}'::JSON`, "VARCHAR", `{"a":"b"}`},
	} {
		id, o := uint64(i+1), orderOf("coalesce(max(x::VARCHAR), 'none')", c.kind)
		testkit.Check(r.loadFile(id, 1, r.parquet("SELECT now() AS _kafka_time, "+c.stored+" AS x")))
		o.Zone = "Asia/Tokyo"
		if got, _, err := r.send(o, dataserver.Request{IDs: []uint64{id}}); got != c.want {
			t.Errorf("%s as %s: got %q, %v", c.stored, c.kind, got, err)
		}
	}
}
