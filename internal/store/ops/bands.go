package ops

import (
	"fmt"

	"github.com/tidemark/tidemark/internal/store/refusal"
	"github.com/tidemark/tidemark/internal/store/upgrade"
	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

// checkBands waits for the upgrade, since a balancer that knows no bands would move each banded segment back.
func (o *tableOp) checkBands(head *placement.Snapshot) error {
	if o.settings[plan.SettingGroupBand]+o.settings[plan.SettingGroupBandFrom] == "" {
		return nil
	}
	return upgrade.Require(head, upgrade.Format7, "the setting "+plan.SettingGroupBand)
}

// recordBands gives the default bands to the tables whose settings the change edits. It runs
// after the last op, so that the bands begin after the change's own segments too.
func (d *Draft) recordBands() {
	if !upgrade.Has(d.head, upgrade.Format7) {
		return
	}
	for _, o := range d.change.ops {
		set, isSet := o.(*tableOp)
		if !isSet {
			continue
		}
		if t := d.byName[set.name]; len(plan.MissingBands(t.settings, placement.NoStart)) > 0 {
			t.settings = merged(t.settings, plan.MissingBands(t.settings, t.latestEnd()))
		}
	}
}

// checkStrictOverBands refuses to require whole partitions of a table whose bands have spread them.
func (d *Draft) checkStrictOverBands(head *placement.Snapshot) error {
	for _, t := range d.tables {
		if t.dropped || t.switches || d.change.Force || !plan.IsStrict(t.settings) {
			continue
		}
		now := head.Table(t.name)
		if was, _ := plan.ReadTargets(now.Settings()); was.Bands.Length > 0 && now.Overlaps(was.Bands.From, placement.NoEnd) {
			return d.blame(t.op, refusal.NeedsForce, fmt.Errorf("bands have spread the partitions of table %q, so %s would leave them missing: "+
				"first set %s=%s, and run `tidemark balance` until it ends", t.name, plan.StrictGroups, plan.SettingGroupBand, plan.NoBands))
		}
	}
	return nil
}

// latestEnd is at least the last end of the table's segments as the change leaves them, or NoStart.
func (t *table) latestEnd() int64 {
	latest := int64(placement.NoStart)
	if end, found := t.base.LatestEnd(); found && !t.dropped {
		latest = end
	}
	for _, s := range t.slots {
		if s.exists && s.now.End != placement.NoEnd {
			latest = max(latest, s.now.End)
		}
	}
	return latest
}
