package ledger

import (
	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

// bringHistories counts among a version's successors the history of what it drops from behind a hybrid table's
// boundary. Those rows are still wanted, though the segments that took them over came in earlier versions.
func (r *recorder) bringHistories(t *turnover) {
	if !t.endsSealed() {
		return
	}
	for _, hybrid := range r.head.TablesSetTo(plan.SettingLiveTable, t.table) {
		period := t.droppedPeriod()
		if boundary, err := plan.Boundary(r.head, hybrid); err == nil {
			period.End = min(period.End, boundary)
		}
		if period.Start >= period.End {
			continue
		}
		history, _, _ := plan.HalvesOf(r.head.Table(hybrid).Settings())
		var all []successor
		for s := range r.head.Table(history).Select(period) {
			// No copy is left to an external server here: the history was there already.
			all = append(all, successor{Ref: RefOf(history, &s), Growing: s.Growing, Waived: true})
			if len(all) > maxNamed { // Every change waits meanwhile, so the rest are not read.
				all = []successor{{Ref: wholeOf(history).Ref, Waived: true}}
				break
			}
		}
		r.brought = append(r.brought, all...)
	}
}

// droppedPeriod returns a time that has all the sealed segments whose names go. A lot has no times, so it may have any.
func (t *turnover) droppedPeriod() placement.Filter {
	if t.gone.count > 0 {
		return placement.Filter{Start: placement.NoStart, End: placement.NoEnd}
	}
	period := placement.Filter{Start: placement.NoEnd, End: placement.NoStart}
	for _, c := range t.named {
		if c.endsSealed() && c.is == nil {
			period.Start, period.End = min(period.Start, c.was.Start), max(period.End, c.was.End)
		}
	}
	return period
}
