package balance

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/heat"
)

// This file is what a run hears from the store besides the feed, and tells it. All of
// it may fail, which costs only speed.

// listener is the state of that.
type listener struct {
	listened, openRefused time.Time
	// lastSecond numbers the last second of heat.
	lastSecond int64
	// felt is how much heat has come. A store whose servers report nothing gives none, so asked is for how long it has answered.
	felt, asked time.Duration
	// glimpsed counts the reports of the open second that the planner has had.
	glimpsed int
	// deaf says that the store did not give the heat when it was last asked.
	deaf bool
}

// listen asks for the heat in each round, and does the rest once a second.
func (r *runner) listen(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	due := time.Since(r.listened) >= time.Second
	if due {
		r.listened = time.Now()
	}
	if r.Extra > 0 && (due || r.Watch && !r.deaf) {
		r.hearHeat(ctx, due)
	}
	if !due {
		return
	}
	if r.planner.Stalled() {
		cluster, _ := r.Store.Cluster(ctx) // With no word, the loads count as slow and not as failing.
		failing := map[string]int{}
		for _, s := range cluster.Servers {
			failing[s.Name] = s.Failing
		}
		r.planner.Failing(failing)
	}
	if r.Watch {
		status := r.planner.Copies()
		status.Problems = r.result.Problems
		_ = r.Store.PostBalancer(ctx, status) // The next second's will do.
	}
}

func (r *runner) hearHeat(ctx context.Context, due bool) {
	seconds, err := r.askHeat(ctx)
	r.deaf = err != nil
	if reply, answered := errors.AsType[*client.Error](err); err != nil && (!answered || reply.StatusCode >= http.StatusInternalServerError) {
		slog.Debug("balance: no heat", "error", err)
		return
	}
	for _, second := range seconds {
		if second.Number == heat.Open {
			r.planner.Glimpse(second.Reports[min(r.glimpsed, len(second.Reports)):])
			r.glimpsed = len(second.Reports)
			continue
		}
		r.planner.Feel(second)
		r.lastSecond, r.glimpsed = second.Number, 0
		r.felt += time.Second
	}
	if due {
		r.asked += time.Second
	}
}

// askHeat does without the open second for a minute after a member of an older build has refused it.
func (r *runner) askHeat(ctx context.Context) ([]heat.Second, error) {
	if time.Since(r.openRefused) > time.Minute {
		seconds, err := r.Store.LatestHeat(ctx, r.lastSecond)
		if reply, answered := errors.AsType[*client.Error](err); !answered || reply.StatusCode != http.StatusBadRequest {
			return seconds, err
		}
		r.openRefused = time.Now()
	}
	return r.Store.Heat(ctx, r.lastSecond)
}

// mayStep reports whether enough heat is known to tell useful replicas from surplus ones.
func (r *runner) mayStep() bool { return r.Extra == 0 || max(r.felt, r.asked) >= FirstHeat }
