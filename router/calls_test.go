package router

import (
	"testing"
	"time"
)

func TestAReplyMadeDuringATurnIsNotTakenToBeFromTheFuture(t *testing.T) {
	turn, made := time.Now().Add(-time.Second), time.Now().UnixMilli()
	if got := arrival(turn, made).UnixMilli(); got < made {
		t.Errorf("a progress of %d would be cut to %d", made, got)
	}
	if got := arrival(turn, made+time.Hour.Milliseconds()); got.After(time.Now()) {
		t.Errorf("a server's wrong date moved the time to %v", got)
	}
}
