package main

import (
	"fmt"
	"slices"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/workload/trace"
)

// These are as in the lab's drill of that name.
const (
	slowTenant  = "slow-tenant"
	tenantTakes = 900 * time.Millisecond
)

// withTenant adds queries of the whole tables that others are reading.
func (s *scene) withTenant(others []trace.Query) (all []trace.Query) {
	next, end := s.trouble()
	for _, q := range others {
		all = append(all, q)
		if at := q.At.Duration(); at >= next && at < end {
			next += time.Duration(float64(time.Second) / s.tenant)
			q.Query = client.Query{Table: q.Table, Client: slowTenant, Payload: []byte(`"slow"`)}
			all = append(all, q)
		}
	}
	return all
}

// floods reports whether a query is of the flow that causes the scene's trouble.
func (q *simQuery) floods() bool {
	s := q.world.scene
	if s.flooder != "" {
		return q.client == s.flooder
	}
	return q.client == slowTenant || s.flood > 0 && q.query.Table == q.world.fleet.hottest()
}

// neighbours says what a flood or a slow tenant cost everybody else, and what it got itself.
func (s *scene) neighbours(t *tally) string {
	from, to := s.trouble()
	var calm, beside []time.Duration
	for second, waits := range t.seconds {
		if second < from {
			calm = append(calm, waits...)
		} else if second < to {
			beside = append(beside, waits...)
		}
	}
	misses := func(waits []time.Duration) int {
		slices.Sort(waits)
		complete, _ := slices.BinarySearch(waits, missed)
		return len(waits) - complete
	}
	own, before, during := len(t.all)-len(t.others), quantile(calm, 0.99), quantile(beside, 0.99)
	return fmt.Sprintf("others' p99 %.1f, then %.1f (%.2f times), missed %d; its own answered %d of %d",
		before, during, during/before, misses(t.others), own-misses(t.all)+misses(t.others), own)
}
