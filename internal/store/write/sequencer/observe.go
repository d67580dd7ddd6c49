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
	t := s.open.Load()
	if t == nil {
		return errNoTerm
	}
	_, err := t.commit(ctx, &job{meta: history.Meta{Writer: roster.Writer}, build: func(tip *placement.Snapshot, _ []logentry.Entry) (*placement.Delta, error) {
		return build(tip), nil
	}})
	return err
}
