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
// where it is: the live half may lack earlier rows, and the history later ones. It gives way to the history only where it has nothing left.
func (c *checker) checkWholeFrom(entry logLine) {
	for _, table := range []string{sales, stitched} {
		was, is := c.settings[table].at(c.head-1).values, c.settings[table].at(c.head).values
		if was["live_table"] == "" || !entry.touches(was["live_table"]) || entry.touches(was["history_table"]) {
			continue
		}
		before, after := c.hybridAfter(table, nil, c.head-1), c.hybridAfter(table, nil, c.head)
		from, _ := before.boundary()
		to, _ := after.boundary()
		if len(before.live) > 0 && len(after.live) > 0 && to != from && (to < from || to != min(startOf(after.live), latestEnd(after.history)) || len(lacking(before.live, after.live)) == 0) {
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
		taken := h.historyMeets(s, max(start, to), end)
		whole, err := strconv.ParseInt(h.values["whole_from"], 10, 64)
		must = must || taken && len(came) == 0 && (err != nil || whole <= to)
	}
	for _, s := range gone {
		for _, l := range givenUp(s, gone, came) {
			older := slices.ContainsFunc(h.live, func(o *segment) bool {
				return sharePartition(s, o) && o.meets(math.MinInt64, l.start) && o.End != nil && *o.End <= l.end
			})
			may = may || l.end > to && (h.historyMeets(s, max(l.start, to), l.end) || !older && len(h.live) > 0 && s.End != nil)
		}
	}
	filling := slices.ContainsFunc(h.live, func(s *segment) bool { return s.Growing || s.End == nil })
	startsLater := filling && len(gone) > 0 && startOf(h.live) > startOf(before.live)
	for _, s := range h.history {
		if _, end := s.bounds(); end > to && (startsLater && s.meets(to, startOf(h.live)) || slices.Contains(pushed, s) || (len(before.live) > 0 || len(came) == 0) && s.meets(to, from) || len(gone) > 0 && len(gone) == len(before.live)) {
			may = may || h.liveSkips(s, to)
		}
		if slices.Contains(pushed, s) || s.meets(to, from) || len(gone) > 0 && (startOf(h.live) > startOf(before.live) || len(gone) == len(before.live)) {
			may = may || h.precedesLive(s, before)
		}
	}
	if text := h.values["whole_from"]; text == "" || strings.HasPrefix(text, "+") || len(gone) > 0 && len(gone) == len(before.live) {
		may = may || slices.ContainsFunc(h.live, func(s *segment) bool { return s.meets(max(from, trusted), to) }) ||
			slices.ContainsFunc(came, func(s *segment) bool { return s.meets(trusted, to) })
		may = may || len(gone) == len(before.live) && len(came) > 0 // It is refilled, or made again.
	}
	return must, may
}

type period struct{ start, end int64 }

// givenUp returns the times of a segment that has gone, and of those of its partition that went with it and touch it, less what new segments cover.
func givenUp(s *segment, gone, came []*segment) []period {
	start, end := s.bounds()
	for range gone {
		for _, o := range gone {
			if from, to := o.bounds(); s.End != nil && o.End != nil && reflect.DeepEqual(s.Partition, o.Partition) && from <= end && start <= to {
				start, end = min(start, from), max(end, to)
			}
		}
	}
	left := []period{{start, end}}
	for _, o := range came {
		if from, to := o.bounds(); o.End != nil && sharePartition(s, o) {
			var parts []period
			for _, l := range left {
				parts = append(parts, period{l.start, min(l.end, from)}, period{max(l.start, to), l.end})
			}
			left = slices.DeleteFunc(parts, func(l period) bool { return l.start >= l.end })
		}
	}
	return left
}

// historyMeets reports whether the history may have rows of a live segment's partition in a range.
func (h hybrid) historyMeets(s *segment, from, to int64) bool {
	return slices.ContainsFunc(h.history, func(o *segment) bool { return (!h.alike || sharePartition(s, o)) && o.meets(from, to) })
}

// liveSkips reports whether the live half has nothing at a history segment's time, or resumes within or after it from a day with nothing.
func (h hybrid) liveSkips(s *segment, boundary int64) bool {
	start, end := s.bounds()
	live := slices.DeleteFunc(slices.Clone(h.live), func(o *segment) bool { return o.End == nil || h.alike && !sharePartition(s, o) })
	has := func(from, to int64) bool {
		return slices.ContainsFunc(live, func(o *segment) bool { return o.meets(from, to) })
	}
	return !has(start, end) && has(end, math.MaxInt64) || slices.ContainsFunc(live, func(o *segment) bool {
		return o.Start != nil && *o.Start > max(start, boundary) && !has(min(*o.Start-day, end-1), *o.Start)
	})
}

// precedesLive reports whether a history segment has rows between a fixed boundary and where the live half is whole,
// and that is a day later, or an hour if the boundary has gone back or the history counts far more rows.
func (h hybrid) precedesLive(s *segment, before hybrid) bool {
	fixed, err := strconv.ParseInt(h.values["boundary"], 10, 64)
	if err != nil {
		return false
	}
	whole, err := strconv.ParseInt(h.values["whole_from"], 10, 64)
	if err != nil && len(before.live) > 0 {
		whole = startOf(before.live)
	}
	if len(h.live) > 0 {
		whole = max(whole, startOf(h.live))
	}
	wait := day
	if start, _ := s.bounds(); fixed < before.heldAt(before) || start >= fixed && h.countsFarMore(s, fixed, whole) {
		wait = hour
	}
	return s.Rows > 0 && fixed+wait <= whole && s.meets(fixed, whole)
}

// countsFarMore reports whether the history has over a quarter more rows than the live half, in a segment's partition,
// from its start to the end of any that lies between a fixed boundary and where the live half is whole.
func (h hybrid) countsFarMore(s *segment, fixed, whole int64) bool {
	rows := func(segments []*segment, from, to int64) (sum int64) {
		for _, o := range segments {
			if (!h.alike || sharePartition(s, o)) && !o.Growing && o.End != nil && o.meets(from, to) {
				sum += o.Rows
			}
		}
		return sum
	}
	from, _ := s.bounds()
	return slices.ContainsFunc(h.history, func(last *segment) bool {
		_, to := last.bounds()
		return last.meets(fixed, whole) && 4*rows(h.history, from, to) > 5*rows(h.live, from, to)
	})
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
