package front

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/query/loop"
)

func TestHeldRefusalsLeaveOnlyWhenNoQueryWaitsOrAfterTwoSeconds(t *testing.T) {
	var h refusals
	h.init()
	began := time.Unix(1, 0)
	for range 3 * refusalsATurn {
		h.own.held = append(h.own.held, heldRefusal{to: &Exchange{gone: true}, since: began, least: ownHold})
	}
	for _, turn := range []struct {
		after      time.Duration
		backlogged bool
		left       int
	}{
		{499 * time.Millisecond, false, 24},
		{time.Second, true, 24},
		{time.Second, false, 23},
		{1999 * time.Millisecond, true, 23},
		{2 * time.Second, true, 15},
	} {
		wake := h.send(began.Add(turn.after), time.Time{}, turn.backlogged, true)
		if len(h.own.held) != turn.left || wake.IsZero() {
			t.Fatalf("%+v: %d are left, and the loop wakes at %v", turn, len(h.own.held), wake)
		}
	}
}

func TestAPoolsRefusalsArePromptUnlessTheLoopIsBacklogged(t *testing.T) {
	var h refusals
	h.init()
	now, held := time.Unix(1, 0), map[bool]int{}
	for _, backlogged := range []bool{false, true} {
		for n := range 20_000 { // in one second
			now = now.Add(50 * time.Microsecond)
			if l := h.lineFor(&lately{request: uint64(n + 1), shared: true}, now, backlogged); l != nil {
				l.held = append(l.held, heldRefusal{})
				held[backlogged]++
			}
		}
	}
	if held[false] != 0 || held[true] < 17_000 {
		t.Errorf("held %d with time to spare, and %d without", held[false], held[true])
	}
}

func TestARefusalThatABacklogHeldLeavesAsSoonAsTheLoopHasTime(t *testing.T) {
	w := &Worker{Loop: new(loop.Loop), Backlogged: true}
	w.refusals.init()
	for range promptRefusals {
		(&Exchange{worker: w, gone: true}).Refuse()
	}
	now := w.Loop.Now().Add(time.Millisecond)
	for held := len(w.refusals.own.held); held > 0; held-- {
		if wake := w.refusals.send(now, time.Time{}, false, false); len(w.refusals.own.held) != held-1 || wake.After(now) {
			t.Fatalf("of %d, a turn left %d, and asked for the next in %v", held, len(w.refusals.own.held), wake.Sub(now))
		}
	}
	if w.refusals.prompt.TokensAt(w.Loop.Now()) >= 1 {
		t.Fatal("the budget was not used up, so none was held")
	}
}

func TestAPoolsRefusalIsHeldLongOnlyIfAllTablesOfferMoreThanCanBeRefused(t *testing.T) {
	for _, flooded := range []bool{false, true} {
		var h refusals
		h.init()
		began := time.Unix(1, 0)
		// A refusal comes each millisecond, so the line is never empty.
		for after := time.Duration(0); after < 2*spareEvery; after += time.Millisecond {
			now := began.Add(after)
			h.shared.add(heldRefusal{to: &Exchange{gone: true}, since: now})
			h.send(now, time.Time{}, true, flooded)
			longest, phase := now.Sub(h.shared.held[0].since), after%spareEvery
			if spared := flooded || phase > time.Second/2 && phase < spareFor; spared && longest > sharedHold {
				t.Fatalf("flooded %v: after %v, one has been held for %v", flooded, after, longest)
			}
			if !flooded && phase > spareFor+time.Second && longest < time.Second {
				t.Fatalf("after %v with all tables too busy, they leave in %v, before the loop has time", after, longest)
			}
		}
	}
}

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
	if held == 0 || len(w.refusals.shared.held) == held {
		t.Fatalf("%d were held, and none has left after a second", held)
	}
	// The loop turns as often as it is asked to.
	now := w.Loop.Now().Add(sharedHold)
	for range held / refusalsATurn {
		w.refusals.send(now, time.Time{}, true, false)
	}
	if left := len(w.refusals.shared.held); left > 0 {
		t.Errorf("%d of %d are held for over %v", left, held, sharedHold)
	}
}
