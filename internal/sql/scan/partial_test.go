package scan

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/internal/testkit"
)

// shown lists the merged groups in full. Texts' numbers, which no answer has, are left out.
func shown(t *testing.T, g *Groups) (lines []string) {
	take := func(g *Groups) (bool, error) {
		for group := range g.Len() {
			line := fmt.Sprintf("%x", g.keysOf(group))
			for i, total := range g.Totals(group) {
				if g.ways[i] < keepsDistinct {
					line += fmt.Sprint(total)
					continue
				}
				var values []string
				for _, run := range g.Runs(&total) {
					if g.types[g.plan.Measures[i].Column].Class == Text {
						values = append(values, g.Word(run.Value))
					} else {
						values = append(values, fmt.Sprint(run))
					}
				}
				slices.Sort(values)
				line += fmt.Sprint(total.Count, values)
			}
			lines = append(lines, line)
		}
		return false, nil
	}
	testkit.Check(g.plan.Merge(t.Context(), g.types, [][]byte{g.Append(nil)}, inTurn(take)))
	return lines
}

func TestAReplayLeavesTheGroupsAsAScanDoes(t *testing.T) {
	const rows, tenant, page, wide, level = 40_000, 0, 1, 2, 3
	random := rand.New(rand.NewPCG(1, 1))
	types := []Type{TypeOf("BIGINT"), TypeOf("VARCHAR"), TypeOf("BIGINT"), TypeOf("DOUBLE")}
	pieces := make([][]*Column, 4)
	for i := range pieces {
		pieces[i] = []*Column{
			tenant: columnOf(types[tenant], rows, func(int) int { return random.IntN(400) }),
			page:   columnOf(types[page], rows, func(int) int { return i + random.IntN(20) }),
			wide:   columnOf(types[wide], rows, func(int) int { return random.IntN(5) << 40 }), // Each row then has its own slot.
			level:  columnOf(types[level], rows, func(int) int { return int(math.Float64bits(random.NormFloat64() * 1e6)) }),
		}
	}
	all := []Measure{
		{Function: Rows}, {Function: Sum, Column: level}, {Function: Sum, Column: wide}, {Function: Min, Column: level},
		{Function: Values, Column: wide}, {Function: Distinct, Column: page}, {Function: Sum, Column: level, Filter: &Test{Op: In, Column: page, Texts: []string{"/p3"}}},
	}
	recorded, tooLong := 0, 0
	for range 300 {
		plan := &Plan{Where: Test{Op: In, Column: tenant, Ranges: []Range{{OfInt(1), OfInt(1 + random.Int64N(10))}}}}
		plan.Keys = [][]Key{nil, {{Column: page}}, {{Column: wide}}, {{Column: page}, {Column: wide}}}[random.IntN(4)]
		for range random.IntN(4) {
			plan.Measures = append(plan.Measures, all[random.IntN(len(all))])
		}
		scanned, recording, mixed := NewGroups(plan, types, MostBytes), NewGroups(plan, types, MostBytes), NewGroups(plan, types, MostBytes)
		for _, columns := range pieces {
			testkit.Check(scanned.Scan(t.Context(), columns, rows))
			partial := testkit.Must(recording.Record(t.Context(), columns, rows))
			if partial == nil {
				tooLong++
			}
			if partial == nil || random.IntN(4) == 0 {
				testkit.Check(mixed.Scan(t.Context(), columns, rows))
				continue
			}
			recorded++
			testkit.Check(mixed.Replay(partial))
			if err := NewGroups(plan, types, 1).Replay(partial); !errors.Is(err, ErrDeclined) {
				t.Fatalf("a replay past its memory got %v", err)
			}
		}
		want := shown(t, scanned)
		if !bytes.Equal(recording.Append(nil), scanned.Append(nil)) || !slices.Equal(shown(t, mixed), want) || mixed.Bytes() != scanned.Bytes() {
			t.Fatalf("%+v differs", plan)
		}
	}
	if recorded < 300 || tooLong < 10 {
		t.Errorf("%d partials were replayed, and %d were too long", recorded, tooLong)
	}
}
