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

func TestAPoolsRefusalIsHeldOnlyBrieflyWhileOneTableFloods(t *testing.T) {
	var h refusals
	h.init()
	began := time.Unix(1, 0)
	h.shared.held = []heldRefusal{{to: &Exchange{gone: true}, since: began}}
	if h.send(began.Add(time.Second), time.Time{}, true, false); len(h.shared.held) == 0 {
		t.Error("with all tables too busy, it left before the loop had time")
	}
	h.shared.held = []heldRefusal{{to: &Exchange{gone: true}, since: began}}
	if h.send(began.Add(50*time.Millisecond), time.Time{}, true, true); len(h.shared.held) > 0 {
		t.Error("in a flood, it is still held after 50 ms")
	}
}
