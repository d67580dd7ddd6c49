package scan

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/tidemark/tidemark/internal/testkit"
)

// The generated statements of package narrow have too few rows for most censuses.
func TestABagHasEveryValueHoweverItWasKept(t *testing.T) {
	const tenant, key, value = 0, 1, 2
	random, integer := rand.New(rand.NewPCG(1, 1)), TypeOf("BIGINT")
	for range 40 {
		kind, function := []Type{integer, TypeOf("VARCHAR")}[random.IntN(2)], []Function{Distinct, Values}[random.IntN(2)]
		types, keys := []Type{integer, integer, kind}, 1+random.IntN(3)
		plan := &Plan{
			Where: Test{Op: In, Column: tenant, Ranges: []Range{{OfInt(1), OfInt(1)}}},
			Keys:  []Key{{Column: key}}, Measures: []Measure{{Function: function, Column: value}},
		}
		servers, want := []*Groups{NewGroups(plan, types, MostBytes), NewGroups(plan, types, MostBytes)}, map[string]uint64{}
		for range 3 {
			rows, least, span := 7000+random.IntN(20_000), random.IntN(100), []int{1, 64, 300, 20_000}[random.IntN(4)]
			tenants, groups, values := make([]int, rows), make([]int, rows), NewBuilder(kind, rows)
			for row := range rows {
				tenants[row], groups[row] = min(random.IntN(5), 1), random.IntN(keys)
				n := least + random.IntN(span)
				if row == rows-1 || row == 0 { // These lie outside any census.
					n += 1 << 30
				}
				switch {
				case random.IntN(10) == 0:
					values.Add(nil)
					continue
				case kind.Class == Text:
					values.Add(fmt.Append(nil, n))
				default:
					values.Add([]byte{byte(n), byte(n >> 8), byte(n >> 16), byte(n >> 24)})
				}
				if pair := fmt.Sprint(groups[row], n); tenants[row] == 1 && (function == Values || want[pair] == 0) {
					want[pair]++
				}
			}
			testkit.Check(servers[random.IntN(3)/2].Scan(t.Context(), []*Column{
				columnOf(integer, rows, func(row int) int { return tenants[row] }),
				columnOf(integer, rows, func(row int) int { return groups[row] }), testkit.Must(values.Column()),
			}, rows))
		}
		got := map[string]uint64{}
		take := func(g *Groups) (bool, error) {
			for group := range g.Len() {
				total := &g.Totals(group)[0]
				if function == Distinct && g.CountDistinct(total) != uint64(len(g.Runs(total))) {
					t.Error("the distinct count is not that of the runs")
				}
				for _, run := range g.Runs(total) {
					shown := fmt.Sprint(ToInt(run.Value))
					if kind.Class == Text {
						shown = g.Word(run.Value)
					}
					if function == Distinct {
						run.Count = 1
					}
					got[fmt.Sprintf("%d %s", g.Key(group, 0)[7], shown)] += run.Count
				}
			}
			return false, nil
		}
		testkit.Check(plan.Merge(t.Context(), types, [][]byte{servers[0].Append(nil), servers[1].Append(nil)}, inTurn(take)))
		if !maps.Equal(got, want) {
			t.Fatalf("%s of %+v in %d groups: got %d values, and want %d, or other counts", function, kind, keys, len(got), len(want))
		}
	}
}
