package store

import (
	"context"

	"github.com/tidemark/tidemark/internal/store/backup"
	"github.com/tidemark/tidemark/placement"
)

// refillSources runs a [backup.Refill] while this member leads.
func (n *node) refillSources(ctx context.Context) {
	backup.Refill{
		Identity: n.cfg.Member.Identity, Network: n.cfg.Member.Network, Log: n.log, Logger: n.logger,
		Sync: n.keeper.Sync, Commit: n.sequencer.Observe,
		Head: func() *placement.Snapshot {
			_, head := n.history.Head()
			return head
		},
	}.Run(ctx)
}
