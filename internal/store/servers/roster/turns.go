package roster

import "sync"

// turns gives links and changes, of which there are thousands, one place in the line for the roster's lock.
//
// If each took the lock itself, the sequencer would stand behind them all, several times for each version.
// And the lock would lie idle while each was woken, which takes the longer, the busier the member is.
// So one goroutine takes the turns of all that have gathered. See journal/overload.md.
type turns struct {
	serving sync.Mutex // Held for one batch. Only the next waits for it.

	mu   sync.Mutex
	open *batchOfTurns
}

type batchOfTurns struct {
	turns []func()
	done  chan struct{}
}

// inTurn returns once do has run under the roster's lock, perhaps on another goroutine.
func (r *Roster) inTurn(do func()) {
	if r.turns.serving.TryLock() { // The place is free, and two hand-overs would cost more than most turns.
		defer r.turns.serving.Unlock()
		r.mu.Lock()
		defer r.mu.Unlock()
		do()
		return
	}
	<-r.joinTurns(do).done
}

// joinTurns returns the batch that will run do.
func (r *Roster) joinTurns(do func()) *batchOfTurns {
	b, first := r.turns.join(do)
	if first {
		go r.takeTurns(b) // An HTTP handler would survive a panic in another's turn, and skip the rest.
	}
	return b
}

func (r *Roster) takeTurns(b *batchOfTurns) {
	r.turns.serving.Lock()
	r.turns.closeBatch()
	for _, turn := range b.turns {
		r.mu.Lock()
		turn()
		r.mu.Unlock()
	}
	close(b.done)
	r.turns.serving.Unlock()
}

func (t *turns) join(do func()) (_ *batchOfTurns, first bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if first = t.open == nil; first {
		t.open = &batchOfTurns{done: make(chan struct{})}
	}
	t.open.turns = append(t.open.turns, do)
	return t.open, first
}

func (t *turns) closeBatch() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.open = nil
}
