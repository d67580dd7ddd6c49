package bounds_test

import (
	"math"
	"math/big"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/tidemark/tidemark/bounds"
	"github.com/tidemark/tidemark/internal/testkit"
)

func setOf(r bounds.Range) bounds.Set {
	return testkit.Must(bounds.NewSet("other,x", []bounds.Range{bounds.Nulls(), r}))
}

func rulesOut(r bounds.Range, anyOf ...bounds.Range) bool {
	return setOf(r).RulesOut([]bounds.Condition{bounds.Where("x", anyOf...)})
}

// overlaps checks one segment against a few ranges, by exact comparisons. rough says that two values may be kept as one.
func overlaps[T any](t *rapid.T, values *rapid.Generator[T], compare func(a, b T) int, rangeOf func(least, most T) bounds.Range, rough func(a, b T) bool) {
	pair := rapid.Map(rapid.SliceOfN(values, 2, 2), func(ends []T) []T { return slices.SortedFunc(slices.Values(ends), compare) })
	segment := pair.Draw(t, "segment")
	var anyOf []bounds.Range
	var meets, ties bool
	for _, asked := range rapid.SliceOfN(pair, 1, 4).Draw(t, "asked") {
		anyOf = append(anyOf, rangeOf(asked[0], asked[1]))
		meets = meets || compare(asked[0], segment[1]) <= 0 && compare(segment[0], asked[1]) <= 0
		ties = ties || rough(asked[0], segment[1]) || rough(asked[1], segment[0])
	}
	r := rangeOf(segment[0], segment[1])
	if got := rulesOut(r, anyOf...); got == (meets || ties) || !setOf(r).Valid() {
		t.Fatalf("ruled out: %v, though meets is %v and ties is %v", got, meets, ties)
	}
}

func TestASegmentIsRuledOutOnlyIfNoNumberCanMatch(t *testing.T) {
	numbers := rapid.OneOf(
		rapid.Map(rapid.Float64(), big.NewFloat),
		rapid.Map(rapid.SampledFrom([]float64{0, math.Copysign(0, -1), math.Inf(1), math.Inf(-1), -5e-324, 1 << 63}), big.NewFloat),
		rapid.Map(rapid.Int64Range(-3, 3), func(n int64) *big.Float { return new(big.Float).SetInt64(n) }),
		rapid.Map(rapid.Uint64Range(1<<63-2000, 1<<63+2000), func(n uint64) *big.Float { return new(big.Float).SetUint64(n) }),
	)
	nearest := func(n *big.Float) float64 {
		f, _ := n.Float64()
		return f
	}
	rapid.Check(t, func(t *rapid.T) {
		overlaps(t, numbers, (*big.Float).Cmp,
			func(least, most *big.Float) bounds.Range { return bounds.Numbers(nearest(least), nearest(most)) },
			func(a, b *big.Float) bool { return nearest(a) == nearest(b) })
	})
}

func TestASegmentIsRuledOutOnlyIfNoTextCanMatch(t *testing.T) {
	pieces := rapid.SliceOfN(rapid.SampledFrom([]string{"\x00", "a", "é", "\xff", strings.Repeat("a", bounds.TextBytes-1)}), 0, 3)
	texts := rapid.Map(pieces, func(pieces []string) string { return strings.Join(pieces, "") })
	head := func(text string) string { return text[:min(len(text), bounds.TextBytes)] }
	rapid.Check(t, func(t *rapid.T) {
		overlaps(t, texts, strings.Compare, bounds.Texts, func(a, b string) bool { return head(a) == head(b) })
	})
}

func TestADoubtRulesNothingOut(t *testing.T) {
	one, five := bounds.Numbers(1, 1), bounds.Numbers(5, 5)
	for name, ruledOut := range map[string]bool{
		"NaN in the segment": rulesOut(bounds.Numbers(1, math.NaN()), five),
		"NaN in the query":   rulesOut(one, five, bounds.Numbers(math.NaN(), 7)),
		"ends reversed":      rulesOut(bounds.Texts("b", "a"), bounds.Texts("z", "z")),
		"another kind":       rulesOut(one, bounds.Texts("5", "5")),
		"mixed kinds":        rulesOut(one, five, bounds.Texts("1", "1")),
		"no values":          rulesOut(bounds.Nulls()),
		"minus zero":         rulesOut(bounds.Numbers(-1, math.Copysign(0, -1)), bounds.Numbers(0, 1)),
		"the last text":      rulesOut(bounds.Texts(strings.Repeat("\xff", 99), strings.Repeat("\xff", 99)), bounds.TextsFrom("a")),
		"another column":     setOf(one).RulesOut([]bounds.Condition{bounds.Where("X", five)}),
		"no bounds":          bounds.Set("").RulesOut([]bounds.Condition{bounds.Where("x", five)}),
	} {
		if ruledOut {
			t.Errorf("%s: the segment was ruled out", name)
		}
	}
	if !rulesOut(bounds.Nulls(), five) || !rulesOut(one, five) {
		t.Error("a segment that cannot match was kept")
	}
}

func TestABlockAgreesWithItsSets(t *testing.T) {
	ranges := rapid.Custom(func(t *rapid.T) bounds.Range {
		n := float64(rapid.IntRange(0, 9).Draw(t, "n"))
		return rapid.SampledFrom([]bounds.Range{bounds.Numbers(n, n), bounds.Numbers(n, n+2), bounds.Nulls(), bounds.Texts("a", "b"), {}}).Draw(t, "range")
	})
	sets := rapid.Custom(func(t *rapid.T) bounds.Set {
		list := rapid.SampledFrom([]string{"a,b", "a,b", "b,a", "b", ""}).Draw(t, "list")
		n := (len(list) + 1) / 2
		return testkit.Must(bounds.NewSet(list, rapid.SliceOfN(ranges, n, n).Draw(t, "ranges")))
	})
	rapid.Check(t, func(t *rapid.T) {
		all := rapid.SliceOfN(sets, 1, 6).Draw(t, "sets")
		where := []bounds.Condition{bounds.Where("a", ranges.Draw(t, "a")), bounds.Where("b", ranges.Draw(t, "b"))}
		block, kept := bounds.Block(bounds.AppendBlock(nil, all)), make([]bool, len(all))
		block.Sift(where, 0, len(all), func(lo, hi int) {
			for i := lo; i < hi; i++ {
				kept[i] = true
			}
		})
		for i, set := range all {
			if block.At(i) != set || kept[i] == set.RulesOut(where) {
				t.Fatalf("segment %d reads as %q and was kept: %v; it is %q", i, block.At(i), kept[i], set)
			}
		}
	})
}

func FuzzDamagedBytesNeverPanic(f *testing.F) {
	f.Add(string(setOf(bounds.Numbers(1, 2))))
	f.Add(string(bounds.AppendBlock(nil, []bounds.Set{setOf(bounds.Texts("a", "b")), ""})))
	f.Fuzz(func(t *testing.T, damaged string) {
		where := []bounds.Condition{bounds.Where("x", bounds.Numbers(1, 1))}
		bounds.Block(damaged).Sift(where, 0, 3, func(int, int) {})
		for _, set := range []bounds.Set{bounds.Set(damaged), bounds.Block(damaged).At(0)} {
			if hull := bounds.Hull([]bounds.Set{set, set}); set.Valid() && hull != set {
				t.Errorf("the hull of %q is %q", set, hull)
			}
		}
	})
}
