// Package scan filters, groups and totals rows in Go, on columns that are decoded in memory.
//
//	server    Column ─▶ bounds of blocks ─▶ a bit for each row ─▶ totals by slot ─▶ Groups ─▶ bytes
//	gateway   bytes of each server ─▶ Groups
//
// It knows nothing of SQL. Every value but text is an ordinal: a uint64 that sorts as the value does. So one set of
// loops serves integers, decimals, times and floats, and every comparison is a range. Package narrow turns SQL into a [Plan].
package scan

import (
	"errors"
	"slices"
)

// ErrDeclined marks work that the scan cannot do exactly as DuckDB would, or within its memory. DuckDB must then do it.
var ErrDeclined = errors.New("the scan leaves this to DuckDB")

// Plan asks for some measures of each group of the rows that pass a test. It names columns by their places in a list.
type Plan struct {
	Where    Test      `json:"where"`
	Keys     []Key     `json:"keys,omitempty"`
	Measures []Measure `json:"measures,omitempty"`
}

// Function is what a [Measure] works out.
type Function string

// The functions. All but Rows pass over NULL.
const (
	Rows  Function = "rows"
	Count Function = "count"
	Sum   Function = "sum"
	Min   Function = "min"
	Max   Function = "max"
)

// Measure is an aggregate.
type Measure struct {
	Function Function `json:"of"`
	Column   int      `json:"column,omitempty"`
	// Filter, if set, keeps some of a group's rows from this measure.
	Filter *Test `json:"filter,omitempty"`
}

// These bound a plan, and so the work for one block of rows.
const mostKeys, mostMeasures, mostDepth = 8, 64, 32

var errPlan = errors.New("the scan's plan does not suit its columns")

// Check must pass before a plan is run. Any client of a router can send one.
func (p *Plan) Check(types []Type) error {
	if len(p.Keys) > mostKeys || len(p.Measures) > mostMeasures || !p.Where.suits(types, 0) ||
		slices.ContainsFunc(p.Keys, func(k Key) bool { return !k.suits(types) }) ||
		slices.ContainsFunc(p.Measures, func(m Measure) bool { return !m.suits(types) }) {
		return errPlan
	}
	return nil
}

func (m Measure) suits(types []Type) bool {
	if m.Filter != nil && !m.Filter.suits(types, 0) {
		return false
	}
	switch class := classAt(types, m.Column); m.Function {
	case Rows:
		return true
	case Count:
		return class != Unknown
	case Sum:
		return class == Integer || class == Decimal || class == Double
	case Min, Max:
		return class != Unknown && class != Text
	}
	return false
}

func classAt(types []Type, column int) Class {
	if column < 0 || column >= len(types) {
		return Unknown
	}
	return types[column].Class
}

// Columns lists those that the plan reads.
func (p *Plan) Columns() []int {
	read := p.Where.columns(make([]int, 0, 16))
	for _, key := range p.Keys {
		read = append(read, key.Column)
	}
	for _, m := range p.Measures {
		if m.Function != Rows {
			read = append(read, m.Column)
		}
		if m.Filter != nil {
			read = m.Filter.columns(read)
		}
	}
	slices.Sort(read)
	return slices.Compact(read)
}
