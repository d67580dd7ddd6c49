package choice

import (
	"testing"
	"time"
)

const slow = 100 * time.Millisecond

func TestAPauseIsNoLag(t *testing.T) {
	var l Link
	for held := time.Second; held >= slow; held -= slow {
		l.Travelled(time.Hour, held, held)
	}
	if lag := l.Lag(time.Hour); lag != 0 {
		t.Errorf("the lag is %v", lag)
	}
}

func TestALaggingLinkIsTriedByOneRequestAtATime(t *testing.T) {
	var l Link
	now := time.Hour
	l.Travelled(now-3*slow, slow, slow)
	l.Travelled(now, 3*slow, 2*slow)
	if l.Lag(now) != slow || l.Tries(now) {
		t.Fatalf("after two slow round trips the lag is %v, or is tried at once", l.Lag(now))
	}
	now += time.Second
	if l.Lag(now) != 0 || !l.Tries(now) || l.Tries(now) || l.Lag(now) != slow {
		t.Fatal("a second later, it was not tried exactly once")
	}
	l.Travelled(now, time.Second, time.Millisecond)
	if l.Lag(now) != 0 || !l.Quick() {
		t.Error("a slow query on a quick link did not end the lag")
	}
}
