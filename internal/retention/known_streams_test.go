package retention_test

import (
	"testing"
	"testing/synctest"

	"github.com/tidemark/tidemark/internal/testkit"
)

func TestAStreamsRowsWaitForAPeriodFromWhenTheyCame(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStore()
		s.commit(put("t", s.growing("empty")))
		s.wait(2 * period)
		s.commit(replace("t", "empty", s.hours("old rows", 0, 1), s.growing("next")))
		testkit.KnownBug(t, "sealed rows count as listed from when their growing segment was added", len(s.due(period)) > 0)
	})
}
