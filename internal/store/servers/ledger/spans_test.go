package ledger

import (
	"math"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestASetOfIDsLosesNoneAndIsExactWithinItsLimit(t *testing.T) {
	id := rapid.OneOf(rapid.Uint64Range(0, 50), rapid.Uint64(), rapid.Just[uint64](math.MaxUint64))
	one := rapid.Custom(func(t *rapid.T) span {
		first := id.Draw(t, "first")
		return span{first, first + min(rapid.OneOf(rapid.Just[uint64](0), id).Draw(t, "more"), math.MaxUint64-first)}
	})
	rapid.Check(t, func(t *rapid.T) {
		given, limit := rapid.SliceOf(one).Draw(t, "given"), rapid.IntRange(1, 10).Draw(t, "limit")
		set := decode[spans](encode(joined(slices.Clone(given), limit)))
		if len(set) > limit {
			t.Fatalf("it has %v", set)
		}
		for _, s := range given {
			for _, asked := range []uint64{s.first - 1, s.first, s.first + (s.last-s.first)/2, s.last, s.last + 1} {
				want := slices.ContainsFunc(given, func(s span) bool { return s.first <= asked && asked <= s.last })
				if got := set.overlaps(Ref{ID: asked}); got != want && (want || len(given) <= limit) {
					t.Fatalf("has %v the id %d? %t", set, asked, got)
				}
			}
		}
	})
}
