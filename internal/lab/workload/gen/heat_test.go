package gen

import (
	"testing"
	"time"
)

func TestEachKindOfHeatMovesTheTrafficAsItSays(t *testing.T) {
	f, err := New(Reference(0.2))
	if err != nil {
		t.Fatal(err)
	}
	// gain is the largest rise in any table's share of the queries, from the first second to a later one.
	gain := func(h Heat, later time.Duration) (most float64) {
		const rate = 4000
		rise := map[string]float64{}
		for q := range f.QueriesFrom(0, h, 1, rate) {
			if at := q.At.Duration(); at < time.Second {
				rise[q.Table] -= 1.0 / rate
			} else if at >= later+time.Second {
				break
			} else if at >= later {
				rise[q.Table] += 1.0 / rate
			}
		}
		for _, by := range rise {
			most = max(most, by)
		}
		return most
	}
	for _, c := range []struct {
		heat      string
		hot, calm time.Duration
	}{
		{"drift", 59 * time.Second, time.Second}, {"daily", 30 * time.Second, 60 * time.Second}, {"step", 61 * time.Second, 58 * time.Second},
		{"tip", 61 * time.Second, 58 * time.Second}, {"single", 61 * time.Second, 58 * time.Second},
		{"surge", 30 * time.Second, 59 * time.Second}, {"spikes", 13 * time.Second, 15 * time.Second}, {"backfill,period=20s", 10 * time.Second, 19 * time.Second},
	} {
		var h Heat
		if err := h.Set(c.heat); err != nil {
			t.Fatal(err)
		}
		if hot, calm := gain(h, c.hot), gain(h, c.calm); hot < 0.1 || calm > 0.04 {
			t.Errorf("%s: a table gains %.2f of the queries after %v, and %.2f after %v", c.heat, hot, c.hot, calm, c.calm)
		}
	}
	for _, bad := range []string{"warm", "surge,share=2", "surge,period=0s", "surge,size=1"} {
		if err := new(Heat).Set(bad); err == nil {
			t.Errorf("%q is taken", bad)
		}
	}
}
