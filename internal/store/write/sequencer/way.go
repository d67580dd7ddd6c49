package sequencer

import (
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/store/ops"
	"github.com/tidemark/tidemark/internal/store/refusal"
	"github.com/tidemark/tidemark/internal/store/write/premise"
	"github.com/tidemark/tidemark/placement"
)

// An import whose segments follow those that they replace needs a moment in which none of those is moved: for its
// switch, or for its loads if it is one change. Busy writers may never leave one. So once it has lost a few rounds, moves give way to it.

const (
	roundsBeforeWay = 3
	// waySilence is how long a job that sends nothing keeps its way.
	waySilence = 5 * time.Second
)

var errGivesWay = refusal.New(refusal.Busy, "an import is about to replace this table's data, and moves wait for it, so nothing was changed")

// way is a job's change that has been overtaken.
type way struct {
	lost   int
	tables []string
	// over is nil for a switch, whose way lasts as long as its stage. Any other lasts for one attempt.
	over *atomic.Bool
}

func (w way) ended(tip *placement.Snapshot) bool {
	if w.over != nil {
		return w.over.Load()
	}
	return tip.Staged(w.tables[0]) == nil
}

// lose notes that a change was overtaken. Like [term.giveWay], it is the builder's.
func (t *term) lose(job premise.Job, c *ops.Change) {
	if c.Stage != nil && len(c.Stage.Following) > 0 {
		t.ways[job] = way{lost: t.ways[job].lost + 1, tables: c.Stage.Following}
	}
}

// loseLoads notes that p must wait for loads again. It is the builder's too.
func (p *pending) loseLoads() {
	if p.job == "" || p.change.Stage != nil {
		return
	}
	if tables := p.change.FollowsIn(); len(tables) > 0 {
		p.lost++
		p.term.ways[p.job] = way{lost: p.lost, tables: tables, over: p.over}
	}
}

// giveWay refuses a writer's change that would overtake an import once too often.
func (t *term) giveWay(tip *placement.Snapshot, c *ops.Change) error {
	for job, w := range t.ways {
		if w.ended(tip) || !t.jobs.active(job, waySilence) {
			delete(t.ways, job)
		} else if w.lost >= roundsBeforeWay && c.MovesIn(tip, w.tables) {
			return errGivesWay
		}
	}
	return nil
}

// active reports whether a job has a change in hand, or has had one within so long.
func (js *jobs) active(job premise.Job, within time.Duration) bool {
	js.mu.Lock()
	defer js.mu.Unlock()
	return js.state[job].inHand > 0 || time.Since(js.state[job].seen) < within
}
