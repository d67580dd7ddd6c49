package main

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"
	"strings"
)

// columns are those of the engine's rows, in name order.
var columns = []string{"events", "first", "group", "last", "tenths", "value"}

func (e event) column(name string) int64 {
	return [...]int64{e.Events, e.First, int64(e.group), e.Last, e.Tenths, e.Value}[slices.Index(columns, name)]
}

// plain reports whether the merge gives every group, in the order of groups.
func (m *merge) plain() bool {
	return m == nil || m.misspells() || m.By != nil && m.Order == nil && m.Limit == 0
}

func (m *merge) misspells() bool { return m != nil && slices.Contains(m.Sum, misspelt) }

// apply gives the rows that one engine with all the events would.
func (m *merge) apply(events []event) []event {
	ties := columns
	if m.Sum != nil {
		var t totals
		for _, e := range events {
			if m.By == nil {
				e.group = 0
			}
			t[e.group].add(e.total)
		}
		events, ties = t.events(), m.By
	}
	order := slices.Concat(m.Order, ties)
	slices.SortFunc(events, func(a, b event) int {
		for _, by := range order {
			name, down := strings.CutPrefix(by, "-")
			if sign := cmp.Compare(a.column(name), b.column(name)); sign != 0 && down {
				return -sign
			} else if sign != 0 {
				return sign
			}
		}
		return 0
	})
	return events[:min(len(events), cmp.Or(m.Limit, len(events)))]
}

// checkOrdered judges a merge with an order, a limit or no groups.
func (c *checker) checkOrdered(x *exchange, events []event) {
	m, result := x.Query.Merge, x.Answer.Result
	want := m.apply(events)
	oneRow := m.Sum != nil && m.By == nil
	if oneRow {
		var rows []map[string]json.RawMessage
		if json.Unmarshal(result, &rows) != nil || len(rows) != 1 || !slices.Equal(slices.Sorted(maps.Keys(rows[0])), slices.Sorted(slices.Values(slices.Concat(m.Sum, m.Min, m.Max)))) {
			c.blame("ordered", x, "want one row, with the columns named")
			return
		}
		if len(want) == 0 {
			if slices.ContainsFunc(slices.Collect(maps.Values(rows[0])), func(v json.RawMessage) bool { return string(v) != "null" }) {
				c.blame("ordered", x, "with no input, every column is null")
			}
			return
		}
	}
	if got, err := parseRows(result, !oneRow); err != nil || !slices.Equal(got, want) {
		c.blame("ordered", x, "want %d rows, from %v, and got %d, from %v (%v)", len(want), want[:min(3, len(want))], len(got), got[:min(3, len(got))], err)
	}
}
