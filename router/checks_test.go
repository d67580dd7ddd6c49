package router

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestALoopThatWritesAnswersThroughALongTurnIsNotStuck(t *testing.T) {
	for _, writes := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			busy, idle := &worker{looked: make(chan struct{})}, &worker{looked: make(chan struct{})}
			close(idle.looked)
			if writes {
				time.AfterFunc(checkTimeout/2, func() { busy.written.Add(1) })
			}
			ctx, cancel := context.WithTimeout(t.Context(), checkTimeout)
			defer cancel()
			r := &Router{workers: []*worker{busy, idle}}
			if fault := r.checkLoops(ctx); (fault == "") != writes {
				t.Errorf("writes %v: the fault is %q", writes, fault)
			}
		})
	}
}
