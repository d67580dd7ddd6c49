package main

import (
	"cmp"
	"maps"
	"math"
	"slices"
)

// hybrid is a hybrid table and its halves, at one version or as a change would leave them.
type hybrid struct {
	values        map[string]string
	endSlack      string
	history, live []*segment
	alike         bool // The halves number their partitions in the same way.
}

// hybridAfter returns the table as ops would leave it, which must be valid at the version.
func (c *checker) hybridAfter(table string, ops []op, version int64) hybrid {
	settingsOf := func(table string) settings {
		s := c.settings[table].at(version)
		for _, o := range ops {
			if o.Op == "table" && o.Table == table {
				s = s.with(o.Settings)
			}
		}
		return s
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
	values := settingsOf(table).values
	history, live := values["history_table"], values["live_table"]
	a, b := settingsOf(history), settingsOf(live)
	alike := a.scheme().count > 0 && a.scheme() == b.scheme() && a.former.count+b.former.count == 0
	return hybrid{values, a.values["end_slack"], segmentsOf(history), segmentsOf(live), alike}
}

// concerns reports whether ops name a hybrid table or one of its halves.
func (c *checker) concerns(ops []op, table string, version int64) bool {
	values := c.settings[table].at(version).values
	return slices.ContainsFunc(ops, func(o op) bool {
		return slices.Contains([]string{table, values["history_table"], values["live_table"]}, o.Table)
	})
}

// hidesLiveRows reports whether ops would move some hybrid table's boundary in a way that takes force.
func (c *checker) hidesLiveRows(ops []op, version int64) bool {
	for _, table := range []string{sales, stitched} {
		if !c.concerns(ops, table, version) {
			continue
		}
		before := c.hybridAfter(table, nil, version)
		if c.hybridAfter(table, ops, version).hidesSince(before, c.Date) {
			return true
		}
	}
	return false
}

// hidesSince has the cases of plan/README.md, for a table that was as before.
func (h hybrid) hidesSince(before hybrid, clock int64) bool {
	from, to := before.heldAt(before), h.heldAt(before)
	if to <= from {
		return false
	}
	historyEnd, liveEnd := latestEnd(h.history), latestEnd(h.live)
	historyHas := func(start, end *int64) bool {
		return slices.ContainsFunc(h.history, (&query{Start: start, End: end}).matches)
	}
	pastHistory := historyEnd < to && !historyHas(&historyEnd, &to)
	return to-day > max(clock, liveEnd) || slices.ContainsFunc(h.live, func(s *segment) bool {
		start, end := s.bounds()
		if (s.Start != nil || end <= to) && h.lacks(s.Partition, max(start, from), min(end, to)) {
			return true
		}
		if s.End == nil || *s.End > to {
			return pastHistory && s.Start != nil && *s.Start < to
		}
		return *s.End > from && (!historyHas(s.Start, s.End) || to-31*day > liveEnd)
	})
}

func (s *segment) bounds() (start, end int64) {
	return *cmp.Or(s.Start, new(int64(math.MinInt64))), *cmp.Or(s.End, new(int64(math.MaxInt64)))
}

// lacks reports whether some time in a range lies in a gap of the history, as plan/README.md defines those.
func (h hybrid) lacks(partition *int64, from, to int64) bool {
	history := slices.DeleteFunc(slices.Clone(h.history), func(s *segment) bool {
		return h.alike && partition != nil && s.Partition != nil && *s.Partition != *partition
	})
	for at := from; at < to; {
		// The nearest segments on either side of this time, and the longest of each.
		var before, after *segment
		covered := at
		for _, s := range history {
			switch start, end := s.bounds(); {
			case start <= at && at < end:
				covered = max(covered, end)
			case end <= at && (before == nil || cmp.Or(cmp.Compare(end, *before.End), cmp.Compare(s.length(), before.length())) > 0):
				before = s
			case start > at && (after == nil || cmp.Or(cmp.Compare(*after.Start, start), cmp.Compare(s.length(), after.length())) > 0):
				after = s
			}
		}
		switch {
		case covered > at:
			at = covered
		case after == nil:
			return before == nil || to > *before.End+min(before.length()/16, hour)
		case before == nil && at < *after.Start-min(after.length()/16, hour):
			return true
		case before != nil && 2*(*after.Start-*before.End) >= min(before.length(), after.length()):
			return true
		default:
			at = *after.Start
		}
	}
	return false
}

// length is at most a day.
func (s *segment) length() int64 {
	if s.Start == nil || s.End == nil {
		return day
	}
	return min(*s.End-*s.Start, day)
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
