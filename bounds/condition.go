package bounds

import (
	"slices"
	"sort"
	"strings"
)

// Condition says that only rows with certain values in a column matter to a query. The zero value rules out nothing.
type Condition struct {
	column string
	// kind is Number or Text, or else Unknown if nothing can be ruled out.
	kind Kind
	// accepted ascend, and do not overlap.
	accepted []Range
}

// Where returns the condition that a column's value is in one of some ranges.
// It rules out nothing unless there are some, and all are numbers or all are texts.
func Where(column string, anyOf ...Range) Condition {
	c := Condition{column: column}
	if len(anyOf) == 0 || slices.ContainsFunc(anyOf, func(r Range) bool { return r.kind < Number || r.kind != anyOf[0].kind }) {
		return c
	}
	c.kind = anyOf[0].kind
	for _, r := range slices.SortedFunc(slices.Values(anyOf), func(a, b Range) int { return strings.Compare(a.least, b.least) }) {
		if last := len(c.accepted) - 1; last >= 0 && r.least <= c.accepted[last].most {
			c.accepted[last] = c.accepted[last].With(r)
		} else {
			c.accepted = append(c.accepted, r)
		}
	}
	return c
}

// rulesOut is the one rule: no value in r can meet the condition. An engine may convert
// between numbers and texts, so a range of the other kind leaves a doubt.
func (c *Condition) rulesOut(r Range) bool {
	if c.kind == Unknown || r.kind != c.kind {
		return c.kind != Unknown && r.kind == Empty
	}
	i := sort.Search(len(c.accepted), func(i int) bool { return c.accepted[i].most >= r.least })
	return i == len(c.accepted) || c.accepted[i].least > r.most
}

// RulesOut reports whether no row of a segment with these bounds can meet all the conditions.
func (s Set) RulesOut(where []Condition) bool {
	for i := range where {
		if where[i].rulesOut(s.Of(where[i].column)) {
			return true
		}
	}
	return false
}
