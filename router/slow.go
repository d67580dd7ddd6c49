package router

// This file describes queries to operators, and keeps the slow ones. An ordinary query pays one comparison for that.
// See journal/seeing-trouble.md.

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/scatter"
)

// DefaultSlowAfter is the wait at which the shipped alert calls queries slow.
const DefaultSlowAfter = 250 * time.Millisecond

// keptRequests bounds the requests to servers that a record has.
const keptRequests = 8

// SlowAfter returns how long a query must take to be kept.
func (r *Router) SlowAfter() time.Duration { return r.cfg.SlowAfter }

// KeepSlow keeps the record of a [Front]'s slow statement beside those of queries.
//
// Internal use only.
func (r *Router) KeepSlow(record client.QueryRecord) {
	record.Router = r.cfg.Name
	r.slow.add(&record)
}

func (r *Router) keepSlow(j *job, o *scatter.Outcome, took time.Duration) {
	record := j.describe()
	record.Status, record.Reason, record.Shared = client.Outcome(o.Status), string(o.Reason), j.taken != nil
	record.Timings = j.timings(took)
	r.slow.add(&record)
}

// describe returns what a job's record has whether or not it has ended, in memory of its own.
func (j *job) describe() client.QueryRecord {
	record := client.QueryRecord{
		RequestID: string(j.router.requestID(j)), Router: j.router.cfg.Name, At: j.began,
		Tables: []string{strings.Clone(j.query.Table)}, Client: strings.Clone(j.body.Client),
	}
	if !j.away() { // Otherwise its step may be changing the calls.
		record.Requests, record.Slowest = len(j.calls), j.slowestRequests()
	}
	return record
}

func (j *job) slowestRequests() (slowest []client.ServerRequest) {
	age := j.age()
	for i := range j.calls {
		c := &j.calls[i]
		took := max(cmp.Or(c.closed, age)-c.made, 0).Microseconds() // The loop's clock stands still during a turn.
		at, _ := slices.BinarySearchFunc(slowest, took, func(kept client.ServerRequest, took int64) int { return cmp.Compare(took, kept.Took) })
		if at < keptRequests {
			slowest = slices.Insert(slowest[:min(len(slowest), keptRequests-1)], at, client.ServerRequest{
				Server: c.serverName, Request: kindNames[c.kind], Outcome: c.outcome(),
				Sent: c.made.Microseconds(), Took: took, Queue: c.queued.Microseconds(), Work: c.ran.Microseconds(),
			})
		}
	}
	return slowest
}

func (c *call) outcome() string {
	switch {
	case c.failed:
		return "failed"
	case c.answered:
		return "answered"
	case c.open:
		return "waiting"
	}
	return "unanswered"
}
