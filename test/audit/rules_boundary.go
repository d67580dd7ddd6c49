package main

import (
	"maps"
	"math"
	"slices"
)

// hybrid is a hybrid table and its halves, at one version or as a change would leave them.
type hybrid struct {
	values        map[string]string
	endSlack      string
	history, live []*segment
}

// hybridAfter returns the table as ops would leave it, which must be valid at the version.
func (c *checker) hybridAfter(table string, ops []op, version int64) hybrid {
	valuesOf := func(table string) map[string]string {
		s := c.settings[table].at(version)
		for _, o := range ops {
			if o.Op == "table" && o.Table == table {
				s = s.with(o.Settings)
			}
		}
		return s.values
	}
	changed, _ := c.effectAt(ops, version)
	segmentsOf := func(table string) []*segment {
		found := c.matching(&query{Table: table}, version)
		for k, s := range changed {
			if k.Table == table {
				found[k.Segment] = s
			}
		}
		return slices.DeleteFunc(slices.Collect(maps.Values(found)), func(s *segment) bool { return s == nil })
	}
	values := valuesOf(table)
	history, live := values["history_table"], values["live_table"]
	return hybrid{values, valuesOf(history)["end_slack"], segmentsOf(history), segmentsOf(live)}
}

// hidesLiveRows reports whether ops would move some hybrid table's boundary in a way that takes force.
func (c *checker) hidesLiveRows(ops []op, version int64) bool {
	for _, table := range []string{sales, stitched} {
		values := c.settings[table].at(version).values
		concerns := func(o op) bool {
			return slices.Contains([]string{table, values["history_table"], values["live_table"]}, o.Table)
		}
		if !slices.ContainsFunc(ops, concerns) {
			continue
		}
		from, found := c.hybridAfter(table, nil, version).boundary()
		if !found {
			from = math.MinInt64
		}
		if c.hybridAfter(table, ops, version).hidesSince(from, c.Date) {
			return true
		}
	}
	return false
}

// hidesSince has the three cases of plan/README.md, for a boundary that was at from.
func (h hybrid) hidesSince(from, clock int64) bool {
	to, found := h.boundary()
	if !found || to <= from {
		return false
	}
	historyEnd, liveEnd := latestEnd(h.history), latestEnd(h.live)
	historyHas := func(start, end *int64) bool {
		return slices.ContainsFunc(h.history, (&query{Start: start, End: end}).matches)
	}
	pastHistory := historyEnd < to && !historyHas(&historyEnd, &to)
	return to-day > max(clock, liveEnd) || slices.ContainsFunc(h.live, func(s *segment) bool {
		if s.End == nil || *s.End > to {
			return pastHistory && s.Start != nil && *s.Start < to
		}
		return *s.End > from && (!historyHas(s.Start, s.End) || to-31*day > liveEnd)
	})
}

// latestEnd is the least number if no segment has an end.
func latestEnd(segments []*segment) int64 {
	latest := int64(math.MinInt64)
	for _, s := range segments {
		if s.End != nil {
			latest = max(latest, *s.End)
		}
	}
	return latest
}
