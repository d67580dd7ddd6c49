package client

import (
	"context"
	"slices"
	"time"
)

// loadPatience is how long a load that is in the way may go on. It is longer than a writer takes
// to try a change again, and doubles with each failure, so that a slow load that is wanted ends at last.
const loadPatience = 10 * time.Second

// A turn is one call of the storage's Load. A load has no time limit, and goes on after its change has
// timed out, so that a later try finds it done. But it may be hung, so it must not hold up what is wanted.
type turn struct {
	batch    []SegmentInfo
	cancel   context.CancelFunc
	patience time.Duration
	// currentAt is when all of the batch was last seen to be wanted, from the URIs that it was given.
	currentAt time.Time
	began     time.Time
	// number rises from turn to turn.
	number uint64
}

// cuts counts how often each id's load has been cancelled. Its writer may order it again
// after it has been given up, and it would never end if each try had the first one's patience.
type cuts map[uint64]int

// maxCuts bounds a [cuts]. To forget an id only costs it another try.
const maxCuts = 1 << 12

func (c cuts) note(batch []SegmentInfo) {
	if len(c) >= maxCuts {
		clear(c)
	}
	for _, r := range batch {
		c[r.ID]++
	}
}

func (h *Holder) beginTurn(ctx context.Context, batch []SegmentInfo, failures int) (context.Context, *turn) {
	for _, r := range batch {
		failures = max(failures, h.cuts[r.ID])
	}
	t := &turn{batch: batch, patience: loadPatience << min(failures, 16), currentAt: time.Now(), began: time.Now(), number: h.pace.turns}
	h.pace.turns++
	ctx, t.cancel = context.WithCancel(context.WithValue(ctx, loaderKey{}, loader{h, t}))
	h.turns[t] = struct{}{}
	return ctx, t
}

func (h *Holder) endTurn(ctx context.Context, t *turn, results []loadResult) {
	t.cancel()
	h.mu.Lock()
	defer h.mu.Unlock()
	if slices.ContainsFunc(results, func(r loadResult) bool { return r.err == nil }) {
		h.pace.movedAt, h.pace.last = time.Now(), max(time.Since(t.began), h.pace.last/2)
	}
	delete(h.turns, t)
	h.startLoaders(ctx)
}

// reviewTurns cancels the loads that have been in the way for too long. Each gives up its turn at
// once, since a storage may be stuck where no context reaches. What is wanted of them is tried again.
func (h *Holder) reviewTurns(ctx context.Context) {
	h.mu.Lock()
	defer h.mu.Unlock()
	now, l := time.Now(), h.ledger
	isWanted := func(r SegmentInfo) bool { return l.loading[r.ID] }
	isOutdated := func(r SegmentInfo) bool { return !isWanted(r) || l.latest(r).URI != r.URI }
	for t := range h.turns {
		switch {
		case !slices.ContainsFunc(t.batch, isOutdated):
			t.currentAt = now
		case now.Sub(t.currentAt) < t.patience:
		case slices.ContainsFunc(t.batch, isWanted) || h.wantsATurn():
			t.cancel()
			h.cuts.note(t.batch)
			delete(h.turns, t)
			h.startLoaders(ctx)
		}
	}
	h.endStall(ctx)
}

// wantsATurn reports whether every turn is taken, and a load that is wanted has none.
func (h *Holder) wantsATurn() bool {
	if _, parallel := h.loadLimits(); len(h.turns) < parallel {
		return false
	}
	running := map[uint64]bool{}
	for t := range h.turns {
		for _, r := range t.batch {
			running[r.ID] = true
		}
	}
	for id, wanted := range h.ledger.loading {
		if wanted && !running[id] {
			return true
		}
	}
	return false
}
