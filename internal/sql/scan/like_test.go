package scan

import (
	"bytes"
	"context"
	"errors"
	"math/bits"
	"slices"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/testkit"
)

func TestAPlanMayHaveOnlyAFewShortPatterns(t *testing.T) {
	like := func(text string, count int) *Test {
		return &Test{Op: Any, Tests: slices.Repeat([]Test{{Op: ILike, Column: 1, Texts: []string{text}}}, count)}
	}
	for name, c := range map[string]struct {
		plan  Plan
		suits bool
	}{
		"few":         {Plan{Where: *like("%a%", mostPatterns)}, true},
		"many":        {Plan{Where: *like("%a%", mostPatterns+1)}, false},
		"in a filter": {Plan{Where: *like("%a%", mostPatterns), Measures: []Measure{{Function: Rows, Filter: like("%b%", 1)}}}, false},
		"long":        {Plan{Where: *like(strings.Repeat("_", mostPatternBytes), 2)}, false},
	} {
		if err := c.plan.Check(someTypes); (err == nil) != c.suits {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// endsAfter is cancelled once it has been looked at so many times.
type endsAfter struct {
	context.Context
	looks int
}

func (c *endsAfter) Err() error {
	if c.looks--; c.looks < 0 {
		return context.Canceled
	}
	return nil
}

func TestAScanWithAPatternStopsAfterAnyBlock(t *testing.T) {
	const rows = 20 * blockRows
	plan := &Plan{Where: Test{Op: Like, Column: 1, Texts: []string{"%7%"}}, Measures: []Measure{{Function: Rows}}}
	testkit.Check(plan.Check(someTypes))
	if err := NewGroups(plan, someTypes, MostBytes).Scan(&endsAfter{t.Context(), 10}, someColumns(rows), rows); !errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
	}
}

func TestOneBlockTriesABoundedNumberOfTexts(t *testing.T) {
	const rows = 3 * textsInCache
	column := columnOf(someTypes[1], rows, func(row int) int { return row })
	p := (&Test{Op: Like, Texts: []string{"%7"}}).patternOf(column)
	passed, known := 0, 0
	for block := range rows / blockRows {
		all := firstRows(blockRows)
		for _, word := range p.match(column, block, &all) {
			passed += bits.OnesCount64(word)
		}
		before := known
		if known = len(p.verdicts) - bytes.Count(p.verdicts, []byte{0}); known-before > sweptAtOnce+blockRows {
			t.Errorf("block %d tried %d texts", block, known-before)
		}
	}
	if passed != (rows+2)/10 {
		t.Errorf("%d rows passed", passed)
	}
}
