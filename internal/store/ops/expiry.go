package ops

import (
	"fmt"
	"time"

	"github.com/tidemark/tidemark/internal/retention"
	"github.com/tidemark/tidemark/internal/store/refusal"
	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

// checkExpiries refuses a drop for retention that is not due. The balancer has looked too, but if_version
// guards only what a change names. The table may have lost its newest data since.
func (d *Draft) checkExpiries(head *placement.Snapshot) error {
	now := retention.Now(head, time.Now())
	for _, name := range d.expiring() {
		targets, _ := plan.ReadTargets(head.Table(name).Settings()) // They were checked when they were set.
		cutoff := retention.Cutoff(head.Table(name), targets.Retention, now)
		young := retention.YoungIn(head, name, targets.Retention, cutoff)
		for _, s := range d.byName[name].slots {
			switch {
			case !s.existed || s.exists:
			case !retention.EndedBy(&s.before, cutoff):
				return d.blame(s.op, refusal.Changed, fmt.Errorf("segment %q is not past its table's retention", s.before.Name))
			case retention.IsExempt(head, name):
				return d.blame(s.op, refusal.Changed, fmt.Errorf("segment %q is in the live half of a hybrid table, or in a side table, and may have rows that the history lacks", s.before.Name))
			case young.Has(&s.before): // Not Changed, or a balancer would send it again at once.
				return d.blame(s.op, refusal.NeedsForce, fmt.Errorf("segment %q, or one that ends in the same hour, has not been listed for its table's whole retention period: "+
					"wait, or confirm the date with `tidemark date set`", s.before.Name))
			}
		}
	}
	return nil
}

// expiring returns the tables whose drops are for retention. A change says so by resting
// on the period: it sets it to what it is, under if_version. Any other drop is a writer's
// own wish to be rid of the rows.
func (d *Draft) expiring() (tables []string) {
	if d.change.IfVersion == nil || d.change.Force {
		return nil
	}
	for _, o := range d.change.ops {
		if o, ok := o.(*tableOp); ok {
			if period := o.settings[plan.SettingRetention]; period != "" && period == d.head.Table(o.name).Settings()[plan.SettingRetention] {
				tables = append(tables, o.name)
			}
		}
	}
	return tables
}
