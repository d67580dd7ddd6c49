package balance

import (
	"time"

	"github.com/tidemark/tidemark/placement"
)

// A writer lists a segment on its own few servers. Among hot ones, each query that reads it then needs one of
// those, until it has its neighbours' extra replicas. It is also the likeliest to be written again, which undoes
// any change of the balancer's that names it. So its copies go first, in changes of their own.

// writtenFor is the least time for which a segment counts as lately written.
const writtenFor = 10 * time.Second

// written has the segments of warm partitions that are lately written, in two generations.
type written struct {
	newer, older map[ref]struct{}
	newerFor     time.Duration
}

func (w *written) age(elapsed time.Duration) {
	if w.newerFor += elapsed; w.newerFor > writtenFor || w.newer == nil {
		*w = written{newer: map[ref]struct{}{}, older: w.newer}
	}
}

func (w *written) has(r ref) bool {
	_, newer := w.newer[r]
	_, older := w.older[r]
	return newer || older
}

// noteWrite is told of each segment that has come or changed. Only a writer gives one a new id, or other rows.
func (p *Planner) noteWrite(t *table, before, after *placement.Segment) {
	if t.warmOf(after.Partition, after.Growing) != nil && (before == nil || before.ID != after.ID || before.Rows != after.Rows) {
		p.written.newer[ref{t.now.Name(), after.Name}] = struct{}{}
	}
}

// heatUrgency is that of a segment's extra replicas.
func (p *Planner) heatUrgency(r ref) urgency {
	if p.written.has(r) {
		return newlyHot
	}
	return hot
}
