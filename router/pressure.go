package router

import (
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"
)

// A query that is refused once its results are here has cost the servers all of their work, and the
// router much of its own. So while the router is behind with a table's results, a query must first reserve
// the memory that those of its kind have lately taken. At other times that would only limit how many
// queries can wait for slow servers. See journal/admitting-by-size.md.

const (
	// The router is behind once a merge has waited behindAfter for its turn, or results have found no memory.
	behindAfter = 50 * time.Millisecond
	behindFor   = 2 * time.Second
	// enoughMerges of one table, running or waiting, keep its turn from ever being idle.
	enoughMerges = 3
)

// pressure remembers when the router was last behind with each table's results. Tables whose
// names hash alike are taken for one. It is safe for concurrent use.
type pressure [1024]atomic.Pointer[time.Time]

func (p *pressure) of(table string) *atomic.Pointer[time.Time] {
	return &p[xxh3.HashString(table)%uint64(len(p))]
}

func (p *pressure) note(table string, now time.Time) { p.of(table).Store(&now) }

func (p *pressure) behind(table string, now time.Time) bool {
	last := p.of(table).Load()
	return last != nil && now.Sub(*last) < behindFor
}

// reserveExpected comes before a run's first request, with the bytes of results that it is likely to get. It may refuse the job.
func (j *job) reserveExpected(now time.Time, bytes int) {
	r := j.router
	if bytes <= largeResults || !r.asidePool.pressure.behind(j.query.Table, now) {
		return
	}
	// A burst may fill the memory, and is only answered late. But once queries are being refused
	// anyway, a queue that long makes the rest slow, and their results cold by the time they are read.
	overrun, table := &r.asidePool.overrun, j.query.Table
	if overrun.behind(table, now) && r.asidePool.merges.users(table) > enoughMerges {
		j.refuseForLoad(shortOfMerges)
	} else {
		// It is only an estimate, which must never be what makes a query too large.
		expected := min(j.heldFor(bytes), int(r.cfg.Memory-j.needs)/4)
		j.reserve(expected)
		j.unreserve(expected) // The job keeps the grant, for the results to use.
	}
	if j.scatter.Refusal() != "" {
		overrun.note(table, now)
	}
}
