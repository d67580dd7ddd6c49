package balance

import (
	"fmt"
	"time"

	"github.com/tidemark/tidemark/internal/hybrid"
	"github.com/tidemark/tidemark/internal/retention"
	"github.com/tidemark/tidemark/internal/store/ops"
	"github.com/tidemark/tidemark/placement"
)

// expiry is what the last look at a table's retention found.
type expiry struct {
	cutoff   int64
	segments map[placement.SegmentID]bool
	// needed reports whether a segment is not due after all. It
	// goes by the planner's newest snapshot, since a drop may wait long in the queue.
	needed func(*placement.Segment) bool
	// isYoung goes by the store's latest word, since a late segment makes the others of its hour wait too.
	isYoung func(*placement.Segment) bool
	// held says why some that look old enough were not included.
	held string
	// young counts those that are old enough, but have not been listed for the period.
	young int
}

// covers reports whether a segment is to be dropped. It must be one that was
// counted, and a writer must not have made it end later since.
func (e expiry) covers(s *placement.Segment) bool {
	return e.segments[s.ID] && retention.EndedBy(s, e.cutoff) && !e.needed(s) && !e.isYoung(s)
}

// HasRetention reports whether any table has a retention period.
func (p *Planner) HasRetention() bool {
	for _, t := range p.tables {
		if t.Retention > 0 {
			return true
		}
	}
	return false
}

// KeepYoung takes the store's word on which segments have yet to be listed for their period.
// None of those is dropped, even if [Planner.Expire] has queued it.
func (p *Planner) KeepYoung(byTable map[string][][2]int64) { p.young = byTable }

// Expire queues the segments that are past their table's retention period. Without
// force, it leaves a table alone that would shrink sharply.
func (p *Planner) Expire(now time.Time, force bool) {
	for snapshot := range p.snapshot.Tables() {
		t := p.tables[snapshot.Name()]
		if t.Retention == 0 {
			continue
		}
		if t.now.Settings()[hybrid.SettingAsideOf] != "" {
			t.expiry = expiry{held: "retention skips a side table, which may have the only copy of a late row; drop it once you have looked"}
			continue
		}
		t.expiry = expiry{cutoff: retention.Cutoff(t.now, t.Retention, now), segments: map[placement.SegmentID]bool{}}
		cutoff, of := t.expiry.cutoff, t.now
		t.expiry.needed = func(s *placement.Segment) bool {
			// The newest data may have been a mistake, and be gone. Only an earlier cutoff counts, as a later one has met no guard.
			if of != t.now {
				cutoff, of = retention.Cutoff(t.now, t.Retention, now), t.now
			}
			return !retention.EndedBy(s, cutoff) || retention.IsExempt(p.snapshot, t.now.Name())
		}
		t.expiry.isYoung = func(s *placement.Segment) bool { return retention.Young(p.young[t.now.Name()]).Has(s) }
		var names []string
		for s := range t.now.Select(placement.Filter{Start: retention.Earliest, End: t.expiry.cutoff}) {
			switch {
			case !retention.EndedBy(&s, t.expiry.cutoff) || t.expiry.needed(&s):
			case t.expiry.isYoung(&s):
				t.expiry.young++
			default:
				t.expiry.segments[s.ID] = true
				names = append(names, s.Name)
			}
		}
		// The young count too, or a mistyped period would take whatever was not imported lately.
		if due := len(names) + t.expiry.young; !force && len(names) > 0 && shrinksSharply(t.now, due) {
			t.expiry = expiry{held: fmt.Sprintf("retention would drop %d of its %d segments; if that is meant, run once with --force", due, t.now.Len()), young: t.expiry.young}
			continue
		}
		for _, name := range names {
			p.worklist.push(ref{t.now.Name(), name}, freeing)
		}
		for s := range t.now.Select(placement.Filter{Start: placement.NoStart, End: retention.Earliest}) {
			if s.End <= retention.Earliest {
				t.expiry.held = fmt.Sprintf("retention skips segments that end before 1980, such as %q; are its times in milliseconds?", s.Name)
				break
			}
		}
	}
}

// shrinksSharply reports whether dropping so many segments suggests a mistyped period.
func shrinksSharply(t *placement.Table, drops int) bool {
	// A lost digit, or hours for days, takes nine tenths or more of a table of any size.
	mostOfIt := drops > 20 && drops*5 > t.Len()*4
	// The drops are sent in small changes, which the store's own guard would pass.
	return mostOfIt || ops.CheckShrink(t.Name(), t.Len(), t.Len()-drops) != nil
}
