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
	"strings"
)

// ErrDeclined marks work that the scan cannot do exactly as DuckDB would, or within its memory. DuckDB must then do it.
var ErrDeclined = errors.New("the scan leaves this to DuckDB")

// Plan asks for some measures of each group of the rows that pass a test. It names columns by their places in a list.
type Plan struct {
	Where    Test      `json:"where"`
	Keys     []Key     `json:"keys,omitempty"`
	Measures []Measure `json:"measures,omitempty"`
	First    *First    `json:"first,omitempty"`
	// WantsFew says that only the best few groups matter. Past [fewGroups] it is declined, since rounds then cost less.
	WantsFew bool `json:"few,omitempty"`
	// Formulas say how some of the columns are made of others.
	Formulas []Formula `json:"formulas,omitempty"`
	// Zone is that of any local key. Each end finds it for itself.
	Zone *Zone `json:"-"`
}

// Formula is a column that a server's DuckDB works out from others, once for each piece.
type Formula struct {
	Column int `json:"column"`
	// SQL selects it from a table that has the columns in Reads.
	SQL   string `json:"sql"`
	Reads []int  `json:"reads,omitempty"`
	// IsLabel says that it serves only as a key with no Width. See [Builder.Labels].
	IsLabel bool `json:"label,omitempty"`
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
	// Squares sums those of integers of up to 32 bits.
	Squares Function = "squares"
	// Distinct keeps each value once, and Values also counts its rows. See [Groups.Runs].
	Distinct Function = "distinct"
	Values   Function = "values"
)

// Measure is an aggregate.
type Measure struct {
	Function Function `json:"of"`
	Column   int      `json:"column,omitempty"`
	// Filter, if set, keeps some of a group's rows from this measure.
	Filter *Test `json:"filter,omitempty"`
}

// These bound a plan, and so the work for one block of rows.
const mostKeys, mostMeasures, mostDepth = 32, 64, 32

var errPlan = errors.New("the scan's plan does not suit its columns")

// Check must pass before a plan is run. Any client of a router can send one.
func (p *Plan) Check(types []Type) error {
	if len(p.Keys) > mostKeys || len(p.Measures) > mostMeasures || !p.Where.suits(types, 0) ||
		slices.ContainsFunc(p.Keys, func(k Key) bool { return !k.suits(types) }) ||
		slices.ContainsFunc(p.Measures, func(m Measure) bool { return !m.suits(types) }) {
		return errPlan
	}
	if patterns := p.patterns(); len(patterns) > mostPatterns || len(strings.Join(patterns, "")) > mostPatternBytes {
		return errPlan
	}
	if f := p.First; f != nil && (f.Rows < 1 || f.Rows > MostFirst || classAt(types, f.Column) == Unknown) {
		return errPlan
	}
	if len(p.Formulas) > mostMeasures || slices.ContainsFunc(p.Formulas, func(f Formula) bool { return !p.suits(f, types) }) {
		return errPlan
	}
	return nil
}

func (p *Plan) suits(f Formula, types []Type) bool {
	return classAt(types, f.Column) != Unknown && !slices.ContainsFunc(f.Reads, func(at int) bool { return at < 0 || at >= len(types) }) &&
		(!f.IsLabel || !slices.Contains(p.valued(), f.Column))
}

// FormulaOf returns nil for a column of the table.
func (p *Plan) FormulaOf(column int) *Formula {
	if at := slices.IndexFunc(p.Formulas, func(f Formula) bool { return f.Column == column }); at >= 0 {
		return &p.Formulas[at]
	}
	return nil
}

// IsLocal reports whether the plan needs its Zone.
func (p *Plan) IsLocal() bool {
	return slices.ContainsFunc(p.Keys, func(k Key) bool { return k.Local })
}

func (m Measure) keepsValues() bool { return m.Function == Distinct || m.Function == Values }

func (m Measure) suits(types []Type) bool {
	if m.Filter != nil && !m.Filter.suits(types, 0) {
		return false
	}
	switch class := classAt(types, m.Column); m.Function {
	case Rows:
		return true
	case Count, Distinct, Values:
		return class != Unknown
	case Sum:
		return class == Integer || class == Decimal || class == Double
	case Squares:
		return class == Integer && types[m.Column].Bits <= 32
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
	read := p.valued()
	for _, key := range p.Keys {
		read = append(read, key.Column)
	}
	slices.Sort(read)
	return slices.Compact(read)
}

// valued lists the columns that serve as more than plain keys.
func (p *Plan) valued() []int {
	read := p.Where.columns(make([]int, 0, 16))
	for _, key := range p.Keys {
		if key.Width != 0 {
			read = append(read, key.Column)
		}
	}
	for _, m := range p.Measures {
		if m.Function != Rows {
			read = append(read, m.Column)
		}
		if m.Filter != nil {
			read = m.Filter.columns(read)
		}
	}
	if p.First != nil {
		read = append(read, p.First.Column)
	}
	return read
}
