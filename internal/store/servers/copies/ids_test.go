package copies

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/tidemark/tidemark/placement"
)

func TestALabelKeepsEveryIDAndIsExactWhileItIsShort(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		given := rapid.SliceOfN(rapid.Uint64Range(1, 500), rapid.IntRange(0, 3*maxSpans).Draw(t, "least"), -1).Draw(t, "ids")
		var halves [2]IDs
		for i, id := range given {
			halves[i%2] = halves[i%2].With(id)
		}
		ids := UnlistedLast.Of(UnlistedLast.Set(placement.Server{}, halves[0].Union(halves[1])))
		if len(ids) > maxSpans {
			t.Fatalf("it has %d items", len(ids))
		}
		for id := range placement.SegmentID(502) {
			if want := slices.Contains(given, id); ids.Has(id) != want && (want || len(given) <= maxSpans) {
				t.Fatalf("%v is wrong about %d", ids, id)
			}
		}
	})
}
