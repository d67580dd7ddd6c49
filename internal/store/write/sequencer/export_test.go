package sequencer

import (
	"testing"

	"github.com/tidemark/tidemark/internal/store/log/history"
)

// Rig is a sequencer in a scenario's world, for tests that import packages which import this one.
type Rig struct{ s *scenario }

// NewRig must be called in a bubble of package synctest. Loads on server b take a second.
func NewRig(t *testing.T) Rig {
	s := &scenario{world: newWorld(), t: t}
	s.elect()
	t.Cleanup(func() { s.resign() })
	s.settle()
	s.run("record")
	s.run("slow b 1s")
	return Rig{s}
}

func (r Rig) History() *history.History { return r.s.history }
func (r Rig) Sequencer() *Sequencer     { return r.s.seq }
