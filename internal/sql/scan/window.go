package scan

import "slices"

// Window is the ranges of time that a plan's rows must be in. A panel's slides, while the rest of its plan stays the same.
type Window []Test

// CutWindow returns a plan's window, and the plan without it. Both plans do the same on a piece that the window covers.
func (p *Plan) CutWindow(isTime func(column int) bool) (w Window, rest Plan) {
	rest = *p
	rest.Where = Test{}
	var cut func(Test)
	cut = func(t Test) {
		switch {
		case t.Op == All:
			for _, part := range t.Tests {
				cut(part)
			}
		case t.Op == In && !t.Not && t.Ranges != nil && isTime(t.Column):
			w = append(w, t)
		default:
			rest.Where.Tests = append(rest.Where.Tests, t)
		}
	}
	cut(p.Where)
	return w, rest
}

// Extent has the ordinals that each of a piece's columns of time lies within. A column with a NULL has none.
type Extent []extent

type extent struct {
	column int
	Range
}

// ExtentOf goes by the rows' own times, and not by a segment's range.
func ExtentOf(columns []*Column, isTime func(column int) bool) (e Extent) {
	for at, c := range columns {
		if c != nil && isTime(at) && !c.HasNull() {
			e = append(e, extent{at, Range{c.ordinal(1), c.ordinal(c.most)}})
		}
	}
	return e
}

// Covers reports whether every row of a piece is in the window.
func (w Window) Covers(e Extent) bool {
	for i := range w {
		at := slices.IndexFunc(e, func(e extent) bool { return e.column == w[i].Column })
		if at < 0 || !slices.ContainsFunc(w[i].Ranges, func(r Range) bool { return r[0] <= e[at].Range[0] && e[at].Range[1] <= r[1] }) {
			return false
		}
	}
	return true
}
