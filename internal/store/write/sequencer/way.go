package sequencer

import (
	"time"

	"github.com/tidemark/tidemark/internal/store/ops"
	"github.com/tidemark/tidemark/internal/store/refusal"
	"github.com/tidemark/tidemark/internal/store/write/premise"
	"github.com/tidemark/tidemark/placement"
)

// A switch whose segments follow those that they replace needs a moment in which none of those
// is moved. Busy writers may never leave one. So once it has lost a few rounds, moves give way to it.

const (
	roundsBeforeWay = 3
	// waySilence is how long a job that sends nothing keeps its way.
	waySilence = 5 * time.Second
)

var errGivesWay = refusal.New(refusal.Busy, "an import is about to switch this table, and moves wait for it, so nothing was changed")

// way is a job's switch that has been overtaken.
type way struct {
	lost   int
	tables []string
}

// lose notes that a change was overtaken. Like [term.giveWay], it is the builder's.
func (t *term) lose(job premise.Job, c *ops.Change) {
	if c.Stage != nil && len(c.Stage.Following) > 0 {
		t.ways[job] = way{t.ways[job].lost + 1, c.Stage.Following}
	}
}

// giveWay refuses a writer's change that would overtake a switch once too often.
func (t *term) giveWay(tip *placement.Snapshot, c *ops.Change) error {
	for job, w := range t.ways {
		if tip.Staged(w.tables[0]) == nil || !t.jobs.active(job, waySilence) {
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
