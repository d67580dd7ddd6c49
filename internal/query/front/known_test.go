package front

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/query/loop"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestABacklogHoldsNoConnectionThatOtherTablesShare(t *testing.T) {
	w := &Worker{Loop: new(loop.Loop), Backlogged: true}
	w.refusals.init()
	// Each of a pool's connections has carried a quiet table's query, and then one that is refused.
	for range pooledRefusals {
		x := &Exchange{worker: w, gone: true}
		x.Carries(1)
		x.Carries(2)
		x.Refuse()
	}
	if n := len(w.refusals.own.held); n > 0 {
		t.Fatalf("%d connections were not taken for a pool's", n)
	}
	held := len(w.refusals.shared.held)
	w.refusals.send(w.Loop.Now().Add(time.Second), time.Time{}, true, false)
	testkit.KnownBug(t, "a backlogged loop holds a pool's 429s for over a second, so its other tables wait for connections",
		held > 0 && len(w.refusals.shared.held) == held)
}
