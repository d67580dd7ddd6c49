package ledger

import (
	"maps"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/hybrid"
	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

// bringOtherHalves counts among a version's successors the half of a hybrid table that is read for the time which it drops from
// the other. Those rows are still wanted, though the segments that have them came in earlier versions.
func (r *recorder) bringOtherHalves(t *turnover, d *placement.Delta) {
	boundaries := r.boundaries(t.table, d)
	for _, history := range slices.Sorted(maps.Keys(boundaries)) {
		period := t.droppedPeriod()
		period.End = min(period.End, boundaries[history])
		r.bringListed(history, period, 0)
	}
	for _, whole := range r.head.TablesSetTo(plan.SettingHistoryTable, t.table) {
		r.bringLiveHalf(whole, t, d)
	}
}

// bringLiveHalf is for what a history drops from past the boundary, as when a push is taken back.
func (r *recorder) bringLiveHalf(whole string, t *turnover, d *placement.Delta) {
	before, after := r.head.Table(whole).Settings(), r.settingsAfter(whole, d)
	if after == nil { // The hybrid table goes too, but its live half can still be read.
		after = before
	}
	boundary := hybrid.Stated(after)
	if plan.HandoverOf(after) != plan.ByTime {
		return
	}
	retreats := boundary < hybrid.Stated(before)
	if !retreats {
		t = t.withoutBlankDrops()
	}
	period := t.droppedPeriod()
	period.Start = max(period.Start, boundary)
	if !retreats && t.brings(period) { // A compaction.
		return
	}
	r.bringListed(after[plan.SettingLiveTable], period, time.Now().UnixMilli())
}

// bringListed takes a table's segments of a period. Growing ones must have read up to readTo.
func (r *recorder) bringListed(table string, period placement.Filter, readTo Reach) {
	if period.Start >= period.End {
		return
	}
	var all []successor
	for s := range r.head.Table(table).Select(period) {
		// No copy is left to an external server here: the segment was there already.
		all = append(all, successor{Ref: RefOf(table, &s), Growing: s.Growing, Waived: true}.owing(readTo))
		if len(all) > maxNamed { // Every change waits meanwhile, so the rest are not read.
			all = []successor{successor{Ref: wholeOf(table).Ref, Waived: true}.owing(readTo)}
			break
		}
	}
	r.brought = append(r.brought, all...)
}

func (t *turnover) brings(period placement.Filter) bool {
	return t.come.count > 0 || slices.ContainsFunc(t.named, func(c change) bool {
		return c.is != nil && !c.stays() && c.is.Start < period.End && period.Start < c.is.End
	})
}

// withoutBlankDrops leaves out the empty files that go, whose open ranges would pass for all time.
func (t *turnover) withoutBlankDrops() *turnover {
	rest := *t
	rest.named = nil
	for _, c := range t.named {
		if !c.endsSealed() || !hybrid.IsBlank(c.was) {
			rest.named = append(rest.named, c)
		} else if c.is != nil {
			rest.named = append(rest.named, change{is: c.is})
		}
	}
	return &rest
}

// boundaries returns a live table's histories, each with the later of its boundaries before and after d.
func (r *recorder) boundaries(live string, d *placement.Delta) map[string]int64 {
	var all map[string]int64
	note := func(settings placement.Attrs, boundary int64, unknown error) {
		if unknown != nil {
			boundary = placement.NoEnd
		}
		if all == nil {
			all = map[string]int64{}
		}
		history, _, _ := plan.HalvesOf(settings)
		if other, known := all[history]; !known || boundary > other {
			all[history] = boundary
		}
	}
	for _, whole := range r.head.TablesSetTo(plan.SettingLiveTable, live) {
		boundary, err := plan.Boundary(r.head, whole)
		note(r.head.Table(whole).Settings(), boundary, err)
	}
	for i := range d.Tables {
		if settings := d.Tables[i].Settings; settings[plan.SettingLiveTable] == live && settings[plan.SettingBoundary] != "" {
			boundary, err := plan.ParseTime(settings[plan.SettingBoundary])
			note(settings, boundary, err)
		}
	}
	return all
}

// droppedPeriod returns a time that has all the rows which may leave the table. A lot has no times, so it may have any.
func (t *turnover) droppedPeriod() placement.Filter {
	if t.gone.count > 0 {
		return placement.Filter{Start: placement.NoStart, End: placement.NoEnd}
	}
	period := placement.Filter{Start: placement.NoEnd, End: placement.NoStart}
	drop := func(start, end int64) {
		if start < end {
			period.Start, period.End = min(period.Start, start), max(period.End, end)
		}
	}
	resumed := t.resumptions()
	for _, c := range t.named {
		switch {
		case c.was == nil || c.stays():
		case c.was.Growing:
			next, found := resumed[c.was.Partition]
			if !found {
				drop(c.was.Start, c.was.End)
			} else if !next.sealed || c.was.Start != placement.NoStart { // Otherwise it is a commit, which seals from the first row.
				drop(c.was.Start, next.start)
			}
		case c.is == nil:
			drop(c.was.Start, c.was.End)
		default:
			drop(c.was.Start, min(c.was.End, c.is.Start))
			drop(max(c.was.Start, c.is.End), c.was.End)
		}
	}
	return period
}

// resumption sums up what a version brings in one partition.
type resumption struct {
	start  int64 // The earliest that any is known to have.
	sealed bool  // Some one is.
}

func (t *turnover) resumptions() map[int32]resumption {
	all := map[int32]resumption{}
	for _, c := range t.named {
		if c.is == nil || c.stays() || c.is.Growing && c.is.Start == placement.NoStart {
			continue
		}
		next := resumption{c.is.Start, !c.is.Growing}
		if other, found := all[c.is.Partition]; found {
			next = resumption{min(next.start, other.start), next.sealed || other.sealed}
		}
		all[c.is.Partition] = next
	}
	return all
}
