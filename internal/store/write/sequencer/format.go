package sequencer

import (
	"context"

	"github.com/tidemark/tidemark/internal/store/upgrade"
	"github.com/tidemark/tidemark/placement"
)

// firstFacts returns what the store's first version must record, if a term begins before that.
func (s *Sequencer) firstFacts(ctx context.Context, head *placement.Snapshot) ([]placement.Fact, error) {
	if head.Version() > 0 || s.cfg.FirstFacts == nil {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, etcdTimeout)
	defer cancel()
	return s.cfg.FirstFacts(ctx)
}

// buildInFormat builds j's delta, and refuses it unless the store's format can hold it.
func (t *term) buildInFormat(g *group, j *job) (*placement.Delta, error) {
	delta, err := j.build(g.snapshot, g.recent)
	if err != nil || delta == nil {
		return nil, err
	}
	if g.tip.Version == 0 {
		delta.Facts = append(delta.Facts, t.first...)
	}
	t.calendar.Stamp(g.snapshot, delta)
	if err := upgrade.CheckDelta(g.snapshot, delta); err != nil {
		return nil, err
	}
	return delta, nil
}
