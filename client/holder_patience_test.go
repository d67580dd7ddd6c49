package client

import "testing"

func TestASlowLoadEndsThoughItIsInTheWayBetweenItsWritersTries(t *testing.T) {
	withMount(t, func(h mounted) {
		h.order(2, "dead") // It is wanted throughout, and has one of the two turns.
		for try := range uint64(20) {
			h.order(1, "60s")
			h.release(1) // Its change has timed out.
			h.order(100+try, "1ms")
			if h.holdsAfter(70, 1) {
				return
			}
		}
		h.t.Error("every load was cut short")
	})
}
