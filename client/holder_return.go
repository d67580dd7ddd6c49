package client

import (
	"fmt"
	"math"
	"slices"
	"time"
)

// returnPatience is how long a server that returns waits for a sign that it is catching up. A load may
// hang and a stream may stall, and neither may hold up a rolling restart while other servers can spare a copy.
const returnPatience = time.Minute

// returnTries is how many tries of one load may show progress. A load that reads and then fails advances anew at each.
const returnTries = 3

// comeback follows a server, from its start, [Holder.Resume] or [Holder.Lost], until it has
// online what the store wanted of it when it was marked up.
type comeback struct {
	over    bool // The store has said that nothing is awaited, which is final.
	awaited uint64
	// needed is the store's last word on an awaited replica whose segment has no copy to spare. No patience outlasts it.
	needed string
	until  time.Time // Zero until the store first speaks.
	// lags has the awaited replicas, each with the least by which it has been behind the clock, in milliseconds.
	// Work on any other is no sign of catching up, and may never end.
	lags map[uint64]int64
	// tries has, for an awaited replica, the numbers of the turns in which its load has advanced.
	tries map[uint64][]uint64
}

// noLag stands for a replica that has given no progress.
const noLag = math.MaxInt64

// patient reports whether the server waits for every awaited replica, needed or not.
func (c *comeback) patient() bool { return !c.over && (c.until.IsZero() || time.Now().Before(c.until)) }

// comeBack begins a wait. A server that has never been ready is still in its first.
func (h *Holder) comeBack() {
	if closed(h.ready) {
		h.comeback = comeback{needed: h.comeback.needed, until: time.Now().Add(returnPatience)}
	}
}

// hear takes the store's count of awaited replicas. No count renews a patience that has run out.
func (c *comeback) hear(awaited uint64, needed string) {
	if c.over = c.over || awaited == 0; c.over {
		c.awaited, c.needed = 0, ""
		return
	}
	if c.patient() && (c.awaited == 0 || awaited < c.awaited) {
		c.until = time.Now().Add(returnPatience)
	}
	c.awaited, c.needed = awaited, needed
}

// await takes the ids of awaited replicas.
func (c *comeback) await(ids []uint64) {
	if c.lags == nil {
		c.lags, c.tries = map[uint64]int64{}, map[uint64][]uint64{}
	}
	for _, id := range ids {
		c.lags[id] = noLag
	}
}

// renew takes a sign that a replica is catching up. None starts a wait that has ended.
func (c *comeback) renew(id uint64) {
	if _, awaited := c.lags[id]; awaited && c.patient() {
		c.until = time.Now().Add(returnPatience)
	}
}

// noteAdvance renews the wait if an awaited load has advanced, in one of the first tries that did.
func (c *comeback) noteAdvance(id, turn uint64) {
	if _, awaited := c.lags[id]; !awaited {
		return
	}
	if tries := c.tries[id]; !slices.Contains(tries, turn) {
		if len(tries) == returnTries {
			return
		}
		c.tries[id] = append(tries, turn)
	}
	c.renew(id)
}

// noteProgress renews the wait if an awaited growing copy has gained a second on the clock, which none can do for ever.
func (c *comeback) noteProgress(times map[uint64]int64) {
	if !c.patient() {
		c.lags, c.tries = nil, nil
		return
	}
	for id, progress := range times {
		lag := time.Now().UnixMilli() - progress
		least, awaited := c.lags[id]
		if !awaited || progress <= 0 || lag >= least-time.Second.Milliseconds() {
			continue
		}
		c.lags[id] = lag
		if least != noLag {
			c.renew(id)
		}
	}
}

// verified ends the wait if no count came first.
func (c *comeback) verified() { c.hear(c.awaited, c.needed) }

func (c *comeback) reason() string {
	switch {
	case c.needed != "":
		return c.needed
	case !c.patient():
		return ""
	case c.awaited == 0:
		return "the store has not counted it as up yet"
	}
	return fmt.Sprintf("%d of its replicas are not online yet", c.awaited)
}
