package client

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"
)

// stallPatience is the least time for which no load must move before one makes way for another.
const stallPatience = time.Minute

// pace is how a holder's loads are getting on.
type pace struct {
	turns   uint64
	movedAt time.Time     // When one last succeeded or advanced.
	last    time.Duration // About the longest that a recent one took.
}

type loaderKey struct{}

// loader is what a load's context has under [loaderKey].
type loader struct {
	holder *Holder
	turn   *turn
}

// LoadAdvanced tells the holder that the call of [Storage.Load] which was given ctx has done more of its work. A load that can
// take over a minute should call it as it reads. Otherwise it counts as hung, and a server that is catching up becomes ready without it,
// if other servers can spare a copy.
func LoadAdvanced(ctx context.Context) {
	l, ok := ctx.Value(loaderKey{}).(loader)
	if !ok || ctx.Err() != nil {
		return
	}
	h := l.holder
	h.mu.Lock()
	defer h.mu.Unlock()
	h.pace.movedAt = time.Now()
	if len(l.turn.batch) == 1 {
		h.comeback.noteAdvance(l.turn.batch[0].ID, l.turn.number)
		return
	}
	// A shared try counts against no replica, since another may fail it. Halving soon leaves each bad one alone.
	for _, r := range l.turn.batch {
		h.comeback.renew(r.ID)
	}
}

// endStall gives the newest turn to a load that waits, if all are taken and none moves. Those
// may be hung though they are wanted. They may also be only slow, so the older ones go on.
func (h *Holder) endStall(ctx context.Context) {
	patience := max(stallPatience, 2*h.pace.last)
	if len(h.turns) < 2 || time.Since(h.pace.movedAt) < patience {
		return
	}
	newest := slices.MaxFunc(slices.Collect(maps.Keys(h.turns)), func(a, b *turn) int { return cmp.Compare(a.number, b.number) })
	if time.Since(newest.began) >= patience && h.wantsATurn() {
		newest.cancel()
		delete(h.turns, newest)
		h.startLoaders(ctx)
	}
}
