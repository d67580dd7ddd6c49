package router

import (
	"context"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/protocol/witness"
	"github.com/tidemark/tidemark/placement"
)

// reach tries servers, round after round.
//
// A server that stalls again and again takes connections for moments, which one router's check meets and another's misses.
// So a server is held against a neighbour only if it took two in a row, the second without a stall. It then ran
// for longer than the gap between that neighbour's rounds.
type reach struct {
	last []placement.ServerID // those that the last round reached
}

// round returns the servers that took a connection, and those of them that can be held against a neighbour.
func (c *reach) round(ctx context.Context, ids []placement.ServerID, dial func(context.Context, placement.ServerID) bool) (reached, steady []placement.ServerID) {
	stalled := make([]bool, len(ids))
	reached = witness.Gather(ids, func(id placement.ServerID) []placement.ServerID {
		began := time.Now()
		if !passesInTime(ctx, func(ctx context.Context) bool { return dial(ctx, id) }) {
			return nil
		}
		stalled[slices.Index(ids, id)] = time.Since(began) >= checkTimeout/2
		return []placement.ServerID{id}
	})
	for i, id := range ids {
		if slices.Contains(reached, id) && !stalled[i] && slices.Contains(c.last, id) {
			steady = append(steady, id)
		}
	}
	c.last = reached
	return reached, steady
}

// passesInTime makes a second attempt beside one that hangs. A router goes out only if a neighbour passed before
// that one began, so an attempt from before a shared fault ended is not held against a neighbour's from after.
func passesInTime(ctx context.Context, attempt func(context.Context) bool) bool {
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	results := make(chan bool, 2)
	try := func() { results <- attempt(ctx) }
	go try()
	select {
	case passed := <-results:
		return passed
	case <-time.After(checkTimeout / 2):
		go try()
	}
	for range cap(results) {
		if <-results {
			return true
		}
	}
	return false
}
