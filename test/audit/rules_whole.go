package main

import (
	"math"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"time"
)

// checkWholeFrom judges the store's own setting by its purpose. A version that changes only a live half leaves the boundary
// where it is: the live half may lack earlier rows, and the history later ones. Only an empty live half gives way to the history.
func (c *checker) checkWholeFrom(entry logLine) {
	for _, table := range []string{sales, stitched} {
		was, is := c.settings[table].at(c.head-1).values, c.settings[table].at(c.head).values
		if was["live_table"] == "" || !entry.touches(was["live_table"]) || entry.touches(was["history_table"]) {
			continue
		}
		before, after := c.hybridAfter(table, nil, c.head-1), c.hybridAfter(table, nil, c.head)
		from, _ := before.boundary()
		to, _ := after.boundary()
		if len(before.live) > 0 && len(after.live) > 0 && to != from {
			c.fail("boundary", "version %d changes only the live half of %s, and its boundary goes from %d to %d with whole_from %q", c.head, table, from, to, is["whole_from"])
		}
	}
}

func (c *checker) mustStateWhole(ops []op, version int64) bool {
	must, _ := c.doubtsWhole(ops, version)
	return must
}

func (c *checker) mayStateWhole(ops []op, version int64) bool {
	_, may := c.doubtsWhole(ops, version)
	return may
}

// doubtsWhole reports whether ops must, and whether they may, be refused until a writer states whole_from.
// The cases are those of plan/README.md. Between the two lie ranges that the store may read either way.
func (c *checker) doubtsWhole(ops []op, version int64) (must, may bool) {
	for _, table := range []string{sales, stitched} {
		if c.settings[table].at(version).values["live_table"] == "" || !c.concerns(ops, table, version) {
			continue
		}
		mustHere, mayHere := c.hybridAfter(table, ops, version).doubtsSince(c.hybridAfter(table, nil, version))
		must, may = must || mustHere, may || mayHere
	}
	return must, may
}

// doubtsSince is doubtsWhole for one table, which was as before.
func (h hybrid) doubtsSince(before hybrid) (must, may bool) {
	trusted, from, to := h.trusted(), before.heldAt(before), h.heldAt(before)
	gone, came, pushed := lacking(before.live, h.live), lacking(h.live, before.live), lacking(h.history, before.history)
	for _, s := range gone {
		start, end := s.bounds()
		oldest := !slices.ContainsFunc(h.live, func(o *segment) bool { return sharePartition(s, o) && o.meets(math.MinInt64, start) })
		taken := slices.ContainsFunc(h.history, func(o *segment) bool { return (!h.alike || sharePartition(s, o)) && o.meets(max(start, to), end) })
		may = may || end > to && (oldest || taken || len(came) > 0 || s.Partition == nil)
		whole, err := strconv.ParseInt(h.values["whole_from"], 10, 64)
		must = must || taken && len(came) == 0 && (err != nil || whole <= to)
	}
	for _, s := range pushed {
		start, end := s.bounds()
		may = may || end > to && !slices.ContainsFunc(h.live, func(o *segment) bool { return (!h.alike || sharePartition(s, o)) && o.meets(start, end) })
	}
	if text := h.values["whole_from"]; text == "" || strings.HasPrefix(text, "+") {
		may = may || slices.ContainsFunc(h.live, func(s *segment) bool { return s.meets(max(from, trusted), to) }) ||
			slices.ContainsFunc(came, func(s *segment) bool { return s.meets(trusted, to) })
	}
	may = may || len(before.live) == 0 && len(came) > 0
	return must, may
}

// heldAt returns the boundary once the store has kept the live half's start from moving it.
func (h hybrid) heldAt(before hybrid) int64 {
	if len(h.live) > 0 && len(before.live) > 0 {
		h.live = before.live
	}
	at, found := h.boundary()
	if !found {
		return math.MinInt64
	}
	return at
}

// trusted returns the time before which the history is taken to be whole.
func (h hybrid) trusted() int64 {
	if fixed, err := strconv.ParseInt(h.values["boundary"], 10, 64); err == nil {
		return fixed
	}
	end := latestEnd(h.history)
	if end == math.MinInt64 {
		return end
	}
	lag, err := time.ParseDuration(h.values["boundary_lag"])
	if err != nil {
		lag = 24 * time.Hour
	}
	slack, _ := time.ParseDuration(h.endSlack)
	return end - (slack + lag).Milliseconds()
}

// lacking returns those of some segments that others lack.
func lacking(some, others []*segment) []*segment {
	return slices.DeleteFunc(slices.Clone(some), func(s *segment) bool {
		return slices.ContainsFunc(others, func(o *segment) bool {
			return s == o || s.key == o.key && reflect.DeepEqual([]any{s.Start, s.End, s.Partition, s.Rows, s.Content}, []any{o.Start, o.End, o.Partition, o.Rows, o.Content})
		})
	})
}

func sharePartition(a, b *segment) bool {
	return a.Partition == nil || b.Partition == nil || *a.Partition == *b.Partition
}

func (s *segment) meets(from, to int64) bool {
	start, end := s.bounds()
	return max(start, from) < min(end, to)
}
