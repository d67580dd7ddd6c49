package backup

import (
	"github.com/tidemark/tidemark/internal/retention"
	"github.com/tidemark/tidemark/internal/store/ops"
	"github.com/tidemark/tidemark/internal/store/servers/roster"
	"github.com/tidemark/tidemark/placement"
)

// withFacts gives a router's placement, which has no facts, those whose absence would permit something.
// The steps of a restore start the others afresh.
func (r *Report) withFacts(later, backup *placement.Snapshot) (*placement.Snapshot, error) {
	var facts []placement.Fact
	facts, r.Unsettled = ops.RolledForward(backup, later, r.Epoch)
	later, err := later.Seal(&placement.Delta{Facts: append(facts, roster.EngineFacts(backup, later)...)})
	if err != nil {
		return nil, err
	}
	return retention.WithDateOf(later, backup)
}
