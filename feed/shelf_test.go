package feed

import (
	"slices"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/feed/bootclock"
)

func TestTheShelfKeepsTheNewestVersionsThatFitItsBudget(t *testing.T) {
	for name, c := range map[string]struct {
		whole, own, churn uint64
		idle              time.Duration
		want              []uint64
	}{
		"shared with the current view":    {whole: 1000, own: 10, churn: 30, want: []uint64{1, 2, 3}},
		"changes have left the oldest":    {whole: 1000, own: 10, churn: 90, want: []uint64{2, 3}},
		"small, whatever has changed":     {whole: 30, own: 10, churn: 1e9, want: []uint64{1, 2, 3}},
		"each far from the current view":  {whole: 1000, own: 40, churn: 30, want: []uint64{2, 3}},
		"each larger than all the budget": {whole: 1000, own: 1000, churn: 30, want: []uint64{3}},
		"no longer asked for":             {whole: 1, own: 1, churn: 30, idle: 2 * shelvedFor},
	} {
		s, now := shelf{budget: 100}, bootclock.Now()
		for version := uint64(1); version <= 3; version++ {
			s.kept = append(s.kept, &shelved{version: version, usedAt: now, whole: c.whole, own: c.own, churn: 10 * version})
		}
		s.trim(now.Add(c.idle), c.churn)
		var got []uint64
		for _, k := range s.kept {
			got = append(got, k.version)
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: it keeps %v, want %v", name, got, c.want)
		}
	}
}
