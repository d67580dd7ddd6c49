package router

import (
	"strconv"
	"testing"
	"time"
)

func TestBucketsAreBoundedAndKeepAClientThatGoesOnAsking(t *testing.T) {
	var b buckets
	now, greedy := time.Now(), bucketName{"t", "greedy", "1"}
	b.allow(now, greedy)
	for i := range 5 * keptBuckets {
		if !b.allow(now, bucketName{"t", strconv.Itoa(i), "1"}) {
			t.Fatalf("the first query of client %d was refused", i)
		}
		if i%1000 == 0 && b.allow(now, greedy) {
			t.Fatalf("the empty bucket was forgotten after %d others", i)
		}
	}
	if held := len(b.recent) + len(b.older); held > 2*keptBuckets {
		t.Errorf("%d buckets are held", held)
	}
}
