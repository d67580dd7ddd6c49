package dataserver

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/protocol/datawire"
)

func TestALongRequestCountsAsWorkWhileItRunsAndOnlyOnce(t *testing.T) {
	h, began := NewHandler(HandlerConfig{Workers: 2}), time.Now().Add(-12*time.Second)
	call := &Call{Request: Request{Table: "t", IDs: []uint64{1}}, began: began}
	h.sessions = map[*session]struct{}{{calls: map[uint32]*Call{1: call, 2: {}}}: {}}
	wantASecond := func(second int) {
		t.Helper()
		report := h.Heat(everyID{})
		if work := report.Each * time.Duration(len(report.Samples)); work < 900*time.Millisecond || work > 1100*time.Millisecond {
			t.Fatalf("second %d has %v of work", second, work)
		}
	}
	for second := 1; second < 12; second++ {
		h.measure(began.Add(time.Duration(second) * time.Second))
		wantASecond(second)
	}
	h.meter.ended(began.Add(12*time.Second), call, datawire.Result)
	wantASecond(12)

	call.began = began
	if h.measure(time.Now()); h.usage.load.Busy != 0.5 {
		t.Errorf("with one of two workers on a long request, the server is %v busy", h.usage.load.Busy)
	}
}
