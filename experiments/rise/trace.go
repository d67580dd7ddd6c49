package main

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/heat"
	"github.com/tidemark/tidemark/internal/lab/cluster"
)

// slice is the time whose queries share a line of a trace.
const slice = 100 * time.Millisecond

// trace is what happened from the step on.
type trace struct {
	began time.Time

	mu     sync.Mutex
	lines  []line
	slices []outcomes
}

type line struct {
	at   time.Duration
	text string
}

// outcomes are those of the queries that were sent in one slice.
type outcomes struct {
	took    []time.Duration
	missed  int
	lastErr error
}

func (t *trace) note(format string, args ...any) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.lines = append(t.lines, line{time.Since(t.began), fmt.Sprintf(format, args...)})
}

func (t *trace) query(sent time.Time, err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	at := int(sent.Sub(t.began) / slice)
	for len(t.slices) <= at {
		t.slices = append(t.slices, outcomes{})
	}
	o := &t.slices[at]
	o.took = append(o.took, time.Since(sent))
	if err != nil {
		o.missed++
		o.lastErr = err
	}
}

// watch notes each change of the hot segment's replicas, and each report that the balancer could have heard.
func (t *trace) watch(ctx context.Context, c *cluster.Cluster) {
	var listing string
	var lastSecond int64 // The first look gets seconds that ended long ago.
	for heard := 0; time.Since(t.began) < *hot; time.Sleep(10 * time.Millisecond) {
		if at, err := c.Store().Locate(ctx, "t", nameOf(0, hotHour), nil); err == nil {
			if now := fmt.Sprint("online ", at.Segment.Replicas, ", loading ", at.Segment.Offline); now != listing {
				listing = now
				t.note("%s", now)
			}
		}
		seconds, _ := c.Store().LatestHeat(ctx, lastSecond) // The next look will do.
		first := lastSecond == 0
		for _, second := range seconds {
			if second.Number != heat.Open {
				if !first {
					t.note("the store's second ends")
				}
				lastSecond, heard = second.Number, 0
				continue
			}
			for _, r := range second.Reports[min(heard, len(second.Reports)):] {
				t.note("%s reports %.1f workers' work, and %d refusals", r.Server, r.Each.Seconds()*float64(len(r.Samples)), r.Refusals)
			}
			heard = len(second.Reports)
		}
	}
}

func (t *trace) print() {
	for i, o := range t.slices {
		if len(o.took) == 0 {
			continue
		}
		slices.Sort(o.took)
		text := fmt.Sprintf("    %d queries, median %d ms, longest %d ms", len(o.took), o.took[len(o.took)/2].Milliseconds(), o.took[len(o.took)-1].Milliseconds())
		if o.missed > 0 {
			text += fmt.Sprintf("; %d missed: %.150v", o.missed, o.lastErr)
		}
		t.lines = append(t.lines, line{time.Duration(i) * slice, text})
	}
	slices.SortStableFunc(t.lines, func(a, b line) int { return cmp.Compare(a.at, b.at) })
	for _, l := range t.lines {
		fmt.Printf("%5.2f %s\n", l.at.Seconds(), l.text)
	}
}
