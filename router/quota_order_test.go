package router

import (
	"testing"
	"time"
)

func TestAQuotaHoldsWhenQueriesAreMeteredOutOfOrder(t *testing.T) {
	var b buckets
	name, began, allowed := bucketName{table: "t", setting: "100"}, time.Unix(1, 0), 0
	for i := range 1000 {
		now := began.Add(time.Duration(i) * time.Millisecond)
		for _, at := range []time.Time{now, now.Add(-50 * time.Millisecond)} {
			if b.allow(at, name) {
				allowed++
			}
		}
	}
	if allowed < 195 || allowed > 205 {
		t.Errorf("a quota of 100 a second, with as many saved up, allowed %d in one second", allowed)
	}
}
