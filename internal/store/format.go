package store

import (
	"context"
	"time"

	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/internal/store/upgrade"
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

// shutOutEarlier waits until the upgrade has finished. It then drops any server of an earlier release that linked
// after the check, and closes the log to such members, in case the member that finished it died before doing so.
func (n *node) shutOutEarlier(ctx context.Context) {
	for backoff.Sleep(ctx, 100*time.Millisecond) {
		if _, head := n.history.Head(); head != nil && upgrade.Finished(head) {
			n.roster.DismissEarlier()
			if n.log.Raise(ctx) == nil {
				return
			}
		}
	}
}
