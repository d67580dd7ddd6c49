package changelog

import (
	"testing"
	"time"
)

func TestEndlessElectionsLeaveIDsBelowALaterRestores(t *testing.T) {
	began := time.Date(2027, 1, 5, 0, 0, 0, 0, time.UTC)
	restoredAt := func(date time.Time) uint64 { return uint64(date.UnixMilli()) * IDsPerMillisecond }
	for store, count := range map[string]uint64{"new": randomFirstID(), "restored": restoredAt(began)} {
		now := began
		for election := range 1_000_000 {
			now = now.Add(2 * time.Second)
			count += gapLimit(count, now) + 1_000_000
			if count >= restoredAt(now) {
				t.Fatalf("a %s store passed the date at election %d", store, election)
			}
		}
	}
}

func TestAGapIsAsWideAsTheDateAllows(t *testing.T) {
	now := time.Date(2027, 1, 5, 0, 0, 0, 0, time.UTC)
	for behind, want := range map[time.Duration]uint64{
		24 * time.Hour: 1 << 40, time.Minute: 30_000 << 16, 0: 1 << 26, -time.Hour: 1 << 26,
	} {
		if got := gapLimit(uint64(now.Add(-behind).UnixMilli())<<16, now); got != want {
			t.Errorf("%v behind the date, the limit is %d, want %d", behind, got, want)
		}
	}
}
