package server

import (
	"testing"

	"github.com/tidemark/tidemark/dataserver"
	"github.com/tidemark/tidemark/internal/sql/schema"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestTimesKeepTheirMeaningOutsideUTC(t *testing.T) {
	r := newRig(t)
	const nanos = "'2024-03-02 02:00:00+00'::TIMESTAMPTZ_NS"
	for i, c := range []struct{ stored, kind, time, value, where, want string }{
		{"TIMESTAMP '2024-03-02 02:00:00'", schema.NanoInstant, "", "max(x)", "true", "2024-03-02 02:00:00-05"},
		{"DATE '2024-03-02'", schema.NanoInstant, "", "max(x)", "true", "2024-03-02 00:00:00-05"},
		{"TIMESTAMP_NS '2024-03-10 02:30:00.000000001'", schema.NanoInstant, "", "max(x)", "true", "2024-03-10 03:30:00.000000001-04"},
		// A table's time is in UTC, as its segments' ranges are.
		{"TIMESTAMP_MS '2024-03-02 02:00:00'", schema.Instant, "x", "max(x)", "true", "2024-03-01 21:00:00-05"},
		{"TIMESTAMP_NS '2024-03-02 02:00:00.000000001'", schema.Instant, "x", "max(x)", "true", refused},
		// Statistics hide no row.
		{nanos, schema.NanoInstant, "", "count(*)", "TRY_CAST(x AS DATE) = '2024-03-01'", "9"},
		{nanos, schema.NanoInstant, "", "count(*)", "x::TIMESTAMP < '2024-03-02'", "9"},
		{nanos, schema.NanoInstant, "", "max(x::TIMESTAMP)", "true", "2024-03-01 21:00:00"},
		{"{'at': " + nanos + "}", `STRUCT("at" TIMESTAMPTZ_NS)`, "", "count(*)", `x."at"::TIMESTAMP_NS < '2024-03-02'`, "9"},
	} {
		id, o := uint64(i+1), orderOf(c.value, c.kind)
		o.SQL += " WHERE " + c.where
		o.Zone, o.Share.Time = "America/New_York", c.time
		testkit.Check(r.loadFile(id, 9, r.parquet("SELECT "+c.stored+" AS x FROM range(9)")))
		if got, _, err := r.send(o, dataserver.Request{IDs: []uint64{id}}); got != c.want || isRejection(err) != (c.want == refused) {
			t.Errorf("%+v: got %q, %v", c, got, err)
		}
	}
}
