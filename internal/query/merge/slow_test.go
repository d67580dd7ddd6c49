package merge

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/big"
	"regexp"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

	"pgregory.net/rapid"
)

// The slow merge is written to be plainly right: encoding/json, fractions and a linear search.

type slowSpec struct {
	By    []string `json:"by"`
	Sum   []string `json:"sum"`
	Min   []string `json:"min"`
	Max   []string `json:"max"`
	Order []string `json:"order"`
	Limit int      `json:"limit,omitempty"`
}

type slowRow = map[string]any

var errSlow = errors.New("cannot be merged")

func decodeRows(text []byte) ([]slowRow, error) {
	if len(text) == 0 {
		return nil, nil
	}
	d := json.NewDecoder(bytes.NewReader(text))
	d.UseNumber()
	var rows []slowRow
	if !json.Valid(text) || d.Decode(&rows) != nil || slices.ContainsFunc(rows, func(r slowRow) bool { return r == nil }) {
		return nil, errSlow
	}
	return rows, nil
}

func fraction(v any) *big.Rat {
	r, _ := new(big.Rat).SetString(fmt.Sprint(v))
	return r
}

// kind ranks values as the merged rows are sorted. It is -1 for what cannot be merged.
func kind(v any) int {
	switch v.(type) {
	case nil:
		return 0
	case bool:
		return 1
	case json.Number, *big.Rat:
		return 2
	case string:
		return 3
	}
	return -1
}

func compare(a, b any) int {
	if kind(a) == 2 && kind(b) == 2 {
		return fraction(a).Cmp(fraction(b))
	}
	return cmp.Or(cmp.Compare(kind(a), kind(b)), cmp.Compare(fmt.Sprint(a), fmt.Sprint(b)))
}

func compareBy(columns []string) func(a, b slowRow) int {
	return func(a, b slowRow) int {
		for _, c := range columns {
			name, downward := strings.CutPrefix(c, "-")
			order := compare(a[name], b[name])
			if downward {
				order = -order
			}
			if order != 0 {
				return order
			}
		}
		return 0
	}
}

func slowMerge(spec slowSpec, results [][]byte) ([]slowRow, error) {
	named := slices.Concat(spec.By, spec.Sum, spec.Min, spec.Max)
	whole := len(named) == 0
	if whole {
		for _, c := range spec.Order {
			named = append(named, strings.TrimPrefix(c, "-"))
		}
	}
	var all []slowRow
	var groups [][]slowRow
	if len(spec.By) == 0 {
		groups = [][]slowRow{{{}}} // A row of nulls changes no total.
	}
	present, unnamed := map[string]bool{}, false
	for _, result := range results {
		rows, err := decodeRows(result)
		if err != nil {
			return nil, err
		}
		all = append(all, rows...)
		for _, row := range rows {
			for name, v := range row {
				if !slices.Contains(named, name) {
					unnamed = true
					if slices.ContainsFunc(named, func(c string) bool { _, has := row[c]; return !has && strings.EqualFold(c, name) }) {
						return nil, errSlow
					}
					continue
				}
				if kind(v) < 0 {
					return nil, errSlow
				}
				present[name] = true
			}
			i := slices.IndexFunc(groups, func(g []slowRow) bool { return compareBy(spec.By)(g[0], row) == 0 })
			if i < 0 {
				i = len(groups)
				groups = append(groups, nil)
			}
			groups[i] = append(groups[i], row)
		}
	}
	if unnamed && len(present) < len(named) {
		return nil, errSlow
	}
	if len(all) > 0 && slices.ContainsFunc(spec.By, func(name string) bool { return !present[name] }) {
		return nil, errSlow
	}
	if whole {
		var names []string
		for _, row := range all {
			names = slices.AppendSeq(names, maps.Keys(row))
		}
		slices.Sort(names)
		return slowTop(spec, all, slices.Compact(names)), nil
	}
	return slowCombine(spec, groups)
}

// slowTop sorts all the rows, and then applies the limit.
func slowTop(spec slowSpec, rows []slowRow, remaining []string) []slowRow {
	slices.SortFunc(rows, compareBy(slices.Concat(spec.Order, remaining)))
	return rows[:min(len(rows), cmp.Or(spec.Limit, len(rows)))]
}

func slowCombine(spec slowSpec, groups [][]slowRow) ([]slowRow, error) {
	named := slices.Concat(spec.By, spec.Sum, spec.Min, spec.Max)
	var merged []slowRow
	for _, group := range groups {
		row := slowRow{}
		for _, c := range named {
			row[c] = group[0][c]
			var values []any
			for _, r := range group {
				if r[c] != nil {
					values = append(values, r[c])
				}
			}
			var err error
			switch {
			case slices.Contains(spec.By, c) || len(values) == 0:
			case slices.ContainsFunc(values, func(v any) bool { return kind(v) != kind(values[0]) }):
				err = errSlow
			case slices.Contains(spec.Min, c):
				row[c] = slices.MinFunc(values, compare)
			case slices.Contains(spec.Max, c):
				row[c] = slices.MaxFunc(values, compare)
			case kind(values[0]) != 2:
				err = errSlow
			default:
				var fits bool
				if row[c], fits = slowSum(values); !fits {
					row[overflowed] = true
				}
			}
			if err != nil {
				return nil, err
			}
		}
		merged = append(merged, row)
	}
	merged = slowTop(spec, merged, named)
	if slices.ContainsFunc(merged, func(r slowRow) bool { return r[overflowed] != nil }) {
		return nil, errSlow
	}
	return merged, nil
}

// overflowed marks a row with a total past 64 bits, which is an error only if the row is returned.
const overflowed = "overflowed"

func slowSum(values []any) (sum *big.Rat, fits bool) {
	sum = new(big.Rat)
	for _, v := range values {
		sum.Add(sum, fraction(v))
	}
	integers := !strings.ContainsAny(fmt.Sprint(values...), ".eE")
	return sum, !integers || sum.Num().IsInt64() || sum.Num().IsUint64()
}

// agree checks the fast merge against the slow one, and against itself in the opposite order.
func agree(t rapid.TB, m *Merger, slow slowSpec, results [][]byte) {
	text := marshal(slow)
	spec := parse(t, text)
	got, err := m.Append(nil, spec, results, nil, nil)
	want, wantErr := slowMerge(slow, results)
	if (err == nil) != (wantErr == nil) {
		t.Fatalf("%s of %q: got %s, %v; want %v, %v", text, results, got, err, want, wantErr)
	}
	rows, err := decodeRows(got)
	same := func(a, b slowRow) bool {
		// Whole rows tie if one has a null where the other has nothing.
		all := slices.AppendSeq(slices.Collect(maps.Keys(a)), maps.Keys(b))
		return (spec.whole() || len(a) == len(b)) && compareBy(all)(a, b) == 0
	}
	if err != nil || !slices.EqualFunc(rows, want, same) {
		t.Fatalf("%s of %q: got %s, want %v", text, results, got, want)
	}
	slices.Reverse(results)
	again, _ := m.Append(nil, spec, results, nil, nil)
	if !bytes.Equal(got, again) {
		t.Fatalf("%s of %q: %s in one order, %s in the other", text, results, got, again)
	}
}

func marshal(v any) string {
	text, _ := json.Marshal(v)
	return string(text)
}

func TestAgreesWithTheSlowMerge(t *testing.T) {
	numbers := rapid.OneOf(
		rapid.SampledFrom(strings.Fields(`null 0 -0 0.0 0e9 1 1.0 10e-1 0.1E+1 -1 -1.5 -1.55 10 100 1e2 999999999999999999 1e-36 1e27`)),
		rapid.Map(rapid.Int64Range(math.MinInt64/4, math.MaxInt64/2), func(n int64) string { return marshal(n) }),
		rapid.Map(rapid.Float64(), func(f float64) string { return marshal(f) }),
		rapid.StringMatching(`-?(0|9{15,18}|[1-9][0-9]{0,8})(\.[0-9]{1,16})?`),
		rapid.StringMatching(`-?(0|[1-9][09]{0,40})\.[0-9]{1,40}(e-?[0-9]{1,2})?`),
	)
	texts := rapid.OneOf(
		rapid.SampledFrom(strings.Fields(`null "" "1" "a" "\u0061" "a\u0000" "/" "\/" "😀" "\ud83d\ude00" "\uffff" "\b\f\n\r\t\"\\"`)),
		rapid.Map(rapid.String(), func(s string) string { return marshal(s) }),
	)
	anything := rapid.OneOf(numbers, texts, rapid.SampledFrom([]string{"true", "false", "null"}))
	columns := []*rapid.Generator[string]{anything, rapid.SampledFrom([]string{"1", "1.0", "2"}), numbers, numbers, numbers, texts, anything}

	var m Merger
	rapid.Check(t, func(t *rapid.T) {
		spec := slowSpec{
			By:  rapid.SampledFrom([][]string{nil, {"a"}, {"b"}, {"b", "a"}}).Draw(t, "by"),
			Sum: rapid.SampledFrom([][]string{nil, {"c"}, {"d", "c"}}).Draw(t, "sum"),
			Min: rapid.SampledFrom([][]string{nil, {"e"}, {"f"}}).Draw(t, "min"),
			Max: rapid.SampledFrom([][]string{nil, nil, {"g"}}).Draw(t, "max"),
		}
		sortable, least := slices.Concat(spec.By, spec.Sum, spec.Min, spec.Max), 0
		if len(sortable) == 0 || rapid.IntRange(0, 2).Draw(t, "whole") == 2 {
			spec, sortable, least = slowSpec{}, []string{"b", "a", "c", "f"}, 1
		}
		for _, c := range rapid.SliceOfNDistinct(rapid.SampledFrom(sortable), least, min(3, len(sortable)), rapid.ID).Draw(t, "sort by") {
			spec.Order = append(spec.Order, rapid.SampledFrom([]string{"", "-"}).Draw(t, "direction")+c)
		}
		if len(spec.By)+len(spec.Order) > 0 {
			spec.Limit = rapid.IntRange(0, 12).Draw(t, "limit")
		}
		if rapid.Bool().Draw(t, "swap") {
			spec.Min, spec.Max = spec.Max, spec.Min
		}
		row := rapid.Custom(func(t *rapid.T) string {
			var fields []string
			for i, values := range columns {
				if rapid.IntRange(0, 9).Draw(t, "present") < 9 {
					fields = append(fields, fmt.Sprintf(`"%c" : %s`, 'a'+i, values.Draw(t, "value")))
				}
			}
			return "{" + strings.Join(rapid.Permutation(fields).Draw(t, "order"), " ,") + "\n}"
		})
		result := rapid.Map(rapid.SliceOf(row), func(rows []string) []byte { return []byte("[" + strings.Join(rows, ",") + "]") })
		agree(t, &m, spec, rapid.SliceOfN(result, 0, 6).Draw(t, "results"))
	})
}

func FuzzAgreesWithTheSlowMerge(f *testing.F) {
	f.Add([]byte(`[{"k":"a\n","s":1.5,"l":-2e3,"h":"\ud83d\ude00"},{"k":1,"s":7}]`), []byte(`[{"k":1.0,"s":-9223372036854775808,"x":[{}]}]`))
	f.Add([]byte(` null`), []byte(`[{"k":null,"s":1e-300,"l":true},{"s":1e300,"l":false,"h":0}] `))
	spec := slowSpec{By: []string{"k"}, Sum: []string{"s"}, Min: []string{"l"}, Max: []string{"h"}}
	fast := parse(f, `{"by":["k"],"sum":["s"],"min":["l"],"max":["h"]}`)
	hugeExponent := regexp.MustCompile(`[eE][-+]?[0-9]{5}`)
	var m Merger
	f.Fuzz(func(t *testing.T, a, b []byte) {
		out, err := m.Append(nil, fast, [][]byte{a, b}, nil, nil)
		if err == nil && (!json.Valid(out) || !utf8.Valid(out)) {
			t.Fatalf("wrote %q", out)
		}
		// The slow merge cannot see these three faults, and would take too long over 0e99999999.
		if errors.Is(err, errTwice) || errors.Is(err, errUnicode) || errors.Is(err, errNumberRange) ||
			hugeExponent.Match(a) || hugeExponent.Match(b) {
			return
		}
		agree(t, &m, spec, [][]byte{a, b})
	})
}
