package premise

import (
	"fmt"

	"github.com/tidemark/tidemark/internal/hybrid"
	"github.com/tidemark/tidemark/internal/store/log/history"
	"github.com/tidemark/tidemark/placement"
)

// checkNotCovered says how a version has taken the boundary of the claim's table over some of its time, if it has.
func (c *Claim) checkNotCovered(step history.Step) error {
	before, after := settingsIn(step.Before.Tables, c.Table), settingsIn(step.Delta.Tables, c.Table)
	from, to := hybrid.Stated(before), hybrid.Stated(after)
	if hybrid.Joins(before, after) {
		from = placement.NoStart
	}
	if max(from, c.Start) >= min(to, c.End) {
		return nil
	}
	return fmt.Errorf("version %d, which is after %s, covered that time of hybrid table %q, so queries now read the history that would go", step.Delta.Version, c.since(), c.Table)
}

func settingsIn(tables []placement.TableDelta, name string) placement.Attrs {
	for i := range tables {
		if tables[i].Name == name {
			return tables[i].Settings
		}
	}
	return nil
}
