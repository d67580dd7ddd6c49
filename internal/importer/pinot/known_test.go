package pinot_test

import (
	"testing"

	"github.com/tidemark/tidemark/internal/testkit"
)

func TestAStreamSegmentWithAColumnOfMonthsCoversItsLastMonth(t *testing.T) {
	const february = midnight + 31*dayMillis
	view := `{"REALTIME":{"t__0__0__x":{"a":"ONLINE"}}}`
	segments, _, err := files{view: view, table: "t", metadata: `{"t__0__0__x":` + spanning(midnight, february, "") + `}`}.read()
	if err != nil || len(segments) != 1 {
		t.Fatalf("got %+v, %v", segments, err)
	}
	end := segments[0].End
	if end != nil && *end <= february {
		t.Fatalf("the range ends at %d, before its last value", *end)
	}
	testkit.KnownBug(t, "a stream's column of months is taken for one of days, so a query that starts later in the last month skips the segment",
		end != nil && *end < february+28*dayMillis)
}
