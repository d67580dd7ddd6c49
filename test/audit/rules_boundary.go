package main

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strconv"
)

// hybrid is a hybrid table and its halves, at one version or as a change would leave them.
type hybrid struct {
	boundary      int64
	history, live []*segment
}

func cover(table string, from, to int64) op {
	return op{Op: "cover", line: line{key: key{Table: table}}, From: strconv.FormatInt(from, 10), To: strconv.FormatInt(to, 10)}
}

// after returns a table's settings after one of its ops.
func (s settings) after(o op) settings {
	switch o.Op {
	case "table":
		return s.with(o.Settings)
	case "cover":
		return s.with(map[string]string{"boundary": o.To})
	}
	return s
}

// boundary is the least number if the table has none.
func (s settings) boundary() int64 {
	if at, err := strconv.ParseInt(s.values["boundary"], 10, 64); err == nil {
		return at
	}
	return math.MinInt64
}

// hybridAfter returns the table as ops would leave it, which must be valid at the version.
func (c *checker) hybridAfter(table string, ops []op, version int64) hybrid {
	s := c.settings[table].at(version)
	for _, o := range ops {
		if o.Table == table {
			s = s.after(o)
		}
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
	return hybrid{s.boundary(), segmentsOf(s.values["history_table"]), segmentsOf(s.values["live_table"])}
}

// hybridRefusal returns the code with which a change must be refused for some hybrid table's sake, if any.
func (c *checker) hybridRefusal(ch change, version int64) string {
	for _, table := range []string{sales, stitched} {
		values := c.settings[table].at(version).values
		if values["history_table"] == "" || !slices.ContainsFunc(ch.Ops, func(o op) bool {
			return slices.Contains([]string{table, values["history_table"], values["live_table"]}, o.Table)
		}) {
			continue
		}
		before, after := c.hybridAfter(table, nil, version), c.hybridAfter(table, ch.Ops, version)
		at := slices.IndexFunc(ch.Ops, func(o op) bool { return o.Op == "cover" && o.Table == table })
		pushes := slices.ContainsFunc(lacking(after.history, before.history), (&query{Start: &before.boundary}).matches)
		switch {
		case at >= 0 && ch.Ops[at].From != values["boundary"]:
			return "changed"
		case at < 0 && pushes:
			return "invalid"
		case !ch.Force && (at < 0 && after.withdraws(before) || after.overreaches(before, c.Date) || after.losesLiveRows(before)):
			return "needs_force"
		}
	}
	return ""
}

// lacking returns those of some segments whose data the others do not have.
func lacking(some, others []*segment) []*segment {
	return slices.DeleteFunc(slices.Clone(some), func(s *segment) bool {
		return slices.ContainsFunc(others, func(o *segment) bool { return sameData(o.line, s.line) })
	})
}

// withdraws reports whether the history has given up the end of what is read from it.
func (h hybrid) withdraws(before hybrid) bool {
	return latestEnd(h.history) < min(latestEnd(before.history), h.boundary) &&
		slices.ContainsFunc(lacking(before.history, h.history), (&query{End: &h.boundary}).matches)
}

// overreaches reports whether the boundary has moved into the future, or past a live segment at whose time the history has nothing.
func (h hybrid) overreaches(before hybrid, clock int64) bool {
	return h.boundary > before.boundary && (h.boundary > max(clock+day, latestEnd(h.live)) || slices.ContainsFunc(h.live, func(s *segment) bool {
		start, end := s.bounds()
		return before.boundary <= start && end <= h.boundary && !slices.ContainsFunc(h.history, (&query{Start: s.Start, End: s.End}).matches)
	}))
}

// losesLiveRows knows of one successor for a segment, which is the most that the workload gives.
func (h hybrid) losesLiveRows(before hybrid) bool {
	came := lacking(h.live, before.live)
	return slices.ContainsFunc(lacking(before.live, h.live), func(gone *segment) bool {
		start, end := gone.bounds()
		return end > h.boundary && !slices.ContainsFunc(came, func(s *segment) bool {
			from, to := s.bounds()
			return (s.Partition == nil || gone.Partition == nil || *s.Partition == *gone.Partition) && from <= max(start, h.boundary) && end <= to
		})
	})
}

func (s *segment) bounds() (start, end int64) {
	return *cmp.Or(s.Start, new(int64(math.MinInt64))), *cmp.Or(s.End, new(int64(math.MaxInt64)))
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
