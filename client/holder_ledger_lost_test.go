package client

import (
	"slices"
	"testing"
	"time"
)

func TestAGrowingCopyThatStaysLostCountsAsReadUpToItsLoss(t *testing.T) {
	const id = 7
	lostAt, l := time.Now(), newLedger(slices.Values([]uint64{id}), nil)
	l.growing[id] = struct{}{}
	l.release(id, lostAt)
	l.lose([]uint64{id}, lostAt)
	want := func(when string, goneBefore time.Time, progress int64) {
		t.Helper()
		times := map[uint64]int64{}
		l.addUnreported(times, goneBefore)
		if got, reported := times[id]; !reported || got != progress {
			t.Errorf("%s, the report is %v, want %d", when, times, progress)
		}
	}
	want("within the grace period", lostAt.Add(-time.Second), 0)
	want("after it", lostAt.Add(time.Second), lostAt.UnixMilli())
	l.find([]uint64{id}, lostAt)
	want("once it is found", lostAt.Add(time.Second), 0)
}
