package timed

import (
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/internal/query/merge"
)

// Segments with short, like names share ids, so their rows can tie in the whole order.
func TestRowsThatTieComeAsAMergeOfAnyServersPutsThem(t *testing.T) {
	var segments []Segment
	for i := range 40 {
		segments = append(segments, Segment{Name: fmt.Sprint("s", 59+i), End: 2, Rows: 1000})
	}
	for _, oldest := range []bool{false, true} {
		asked := Ask{Limit: 200, Oldest: oldest, OneIn: 100}
		var results [][]byte
		for held := range slices.Chunk(segments, 7) {
			results = append(results, JSON(asked.Rows(held, math.MinInt64, math.MaxInt64)))
		}
		got := merged(t, asked, results)
		if want := asked.Rows(segments, math.MinInt64, math.MaxInt64); !slices.Equal(got, want) {
			t.Errorf("the merge gives %v, and all the segments %v", got, want)
		}
		if len(slices.CompactFunc(got, func(x, y Row) bool { return x.Time == y.Time && x.ID == y.ID })) == asked.Limit {
			t.Error("no rows tie")
		}
	}
}

func merged(t *testing.T, asked Ask, results [][]byte) (rows []Row) {
	t.Helper()
	text, err := json.Marshal(asked.Query("t").Merge)
	if err != nil {
		t.Fatal(err)
	}
	spec, err := merge.Parse(text)
	if err != nil {
		t.Fatal(err)
	}
	if text, err = new(merge.Merger).Append(nil, spec, results, nil, nil); err != nil {
		t.Fatal(err)
	}
	if err := json.Unmarshal(text, &rows); err != nil {
		t.Fatal(err)
	}
	return rows
}
