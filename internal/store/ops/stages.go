package ops

import (
	"time"

	"github.com/tidemark/tidemark/internal/retention"
	"github.com/tidemark/tidemark/internal/store/upgrade"
	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

// checkStages waits for the upgrade, since a balancer that knows no stages would bring each segment back to `replicas`.
func (o *tableOp) checkStages(head *placement.Snapshot) error {
	if o.settings[plan.SettingAgeTiers] == "" {
		return nil
	}
	return upgrade.Require(head, upgrade.Format7, "the setting "+plan.SettingAgeTiers)
}

// hasAged reports whether a slot's segment has left its table's first stage.
func (d *Draft) hasAged(s *slot) bool {
	stages, _ := plan.ReadStages(s.table.settings) // The draft has checked them.
	return retention.StageOf(stages, s.now.End, retention.Now(d.head, time.Now())) > 0
}
