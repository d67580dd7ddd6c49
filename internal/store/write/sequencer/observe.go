package sequencer

import (
	"context"

	"github.com/tidemark/tidemark/internal/protocol/logentry"
	"github.com/tidemark/tidemark/internal/store/log/history"
	"github.com/tidemark/tidemark/internal/store/servers/roster"
	"github.com/tidemark/tidemark/placement"
)

// Observe commits what the store has learnt from servers, as the roster's own versions are.
// It calls build on the true head, perhaps more than once. A nil delta commits nothing.
func (s *Sequencer) Observe(ctx context.Context, build func(head *placement.Snapshot) *placement.Delta) error {
	_, err := s.CommitOwn(ctx, func(tip *placement.Snapshot) (*placement.Delta, error) { return build(tip), nil })
	return err
}

// CommitOwn is [Sequencer.Observe] for a build that may refuse. It returns the new version, or else the head.
func (s *Sequencer) CommitOwn(ctx context.Context, build func(tip *placement.Snapshot) (*placement.Delta, error)) (uint64, error) {
	t := s.open.Load()
	if t == nil {
		return 0, errNoTerm
	}
	return t.commit(ctx, &job{meta: history.Meta{Writer: roster.Writer}, build: func(tip *placement.Snapshot, _ []logentry.Entry) (*placement.Delta, error) {
		return build(tip)
	}})
}
