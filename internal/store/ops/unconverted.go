package ops

import (
	"errors"
	"fmt"

	"github.com/tidemark/tidemark/internal/hybrid"
	"github.com/tidemark/tidemark/internal/store/log/history"
	"github.com/tidemark/tidemark/internal/store/write/premise"
	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

// This file is for the hybrid tables that an earlier release parted by time, and for requests that ask for that.

// coverOp once moved a boundary. Each pass of the last release's sync has one that leaves it where it is, and only that is taken.
type coverOp struct {
	table string
	moves bool
}

func (*coverOp) kind() string            { return "cover" }
func (*coverOp) touch(func(history.Ref)) {}

func (o *coverOp) apply(d *Draft) error {
	if o.moves || !plan.IsUnconverted(d.head.Table(o.table).Settings()) {
		return errors.New(hybrid.Removed("this op"))
	}
	return nil
}

// checkNoNewBoundary refuses to part a table by time, or to change how one is parted.
func (t *table) checkNoNewBoundary() error {
	was, boundary := t.base.Settings(), t.settings[plan.SettingBoundary]
	switch unconverted := plan.IsUnconverted(t.settings); {
	case unconverted && (t.dropped || hybrid.Joins(was, t.settings)):
		if plan.HandoverOf(t.settings) == "" {
			return fmt.Errorf("hybrid table %q needs handover=segments", t.name)
		}
		return errors.New(hybrid.Removed("handover=time"))
	case boundary != was[plan.SettingBoundary] && (unconverted || boundary != ""):
		return errors.New(hybrid.Removed("the setting boundary"))
	case boundary != "" && plan.HandoverOf(t.settings) == plan.BySegments:
		return fmt.Errorf("hybrid table %q has a boundary: run `tidemark table convert`", t.name)
	}
	return nil
}

// claimConversion holds a conversion to the halves that its writer read, and set the shared time of aside.
func (d *Draft) claimConversion(step hybrid.Step) error {
	if d.change.IfVersion == nil {
		return fmt.Errorf("a change that converts hybrid table %q needs if_version", step.Table)
	}
	history, live, _ := plan.HalvesOf(step.After.Table(step.Table).Settings())
	gainedNone := func(table string, end int64) {
		claim := premise.Claim{Need: premise.NoneGained, Table: table, Start: placement.NoStart, End: end, Since: *d.change.IfVersion}
		d.conversionClaims = append(d.conversionClaims, opClaim{d.byName[step.Table].op, claim})
	}
	gainedNone(history, placement.NoEnd)
	if end, found := step.After.Table(history).LatestEnd(); found {
		gainedNone(live, end)
		d.rebuilt.Add(placement.NoStart, end, history, live) // The boundary hid a late file that the history has too.
	}
	return nil
}
