package store

import (
	"context"
	"time"

	"github.com/tidemark/tidemark/internal/store/upgrade/steps"
	"github.com/tidemark/tidemark/placement"
)

// firstFacts gives a store this build's format from its first version, if this build made its log.
// No earlier release can have opened such a log. A store that one of them made needs its upgrade finished.
func (n *node) firstFacts(ctx context.Context) ([]placement.Fact, error) {
	if raised, err := n.log.Raised(ctx); err != nil || !raised {
		return nil, err
	}
	return steps.Migrate(placement.Empty(0), time.Now()).Facts, nil
}
