package main

import (
	"encoding/json"
	"math"
	"testing"

	"github.com/tidemark/tidemark/dataserver"
)

// knownBug ends the test of an open bug, whose answer is expected to be wrong. This module cannot import Tidemark's testkit.
func knownBug(t *testing.T, description string, shown bool) {
	t.Helper()
	if !shown {
		t.Fatalf("a known bug did not show: %s\nIf it is fixed, assert the promise here, and take it out of the README's known issues.", description)
	}
	t.Logf("expected failure: %s", description)
}

func TestARowWithNoTimeIsOnOneSideOfABoundary(t *testing.T) {
	e, _ := start(t)
	must(t, load(t, e, 3, parquet(t, `SELECT unnest([1, NULL, 9]) AS time`)))
	count := func(start, end int64) int {
		got, err := e.query(t.Context(), &dataserver.Request{
			Table: "t", IDs: []uint64{3}, Start: start, End: end, Payload: json.RawMessage(`{"sql":"SELECT count(*) n FROM t"}`),
		})
		must(t, err)
		var rows []struct{ N int }
		must(t, json.Unmarshal(got.Body, &rows))
		return rows[0].N
	}
	// A router asks a hybrid table's halves for these two ranges.
	const boundary = 5
	history, live := count(math.MinInt64, boundary), count(boundary, math.MaxInt64)
	if all := count(math.MinInt64, math.MaxInt64); all != 3 || history == 0 || live == 0 {
		t.Fatalf("of %d rows, the halves have %d and %d", all, history, live)
	}
	knownBug(t, "a row whose time is null is in neither half of a hybrid table", history+live == 2)
}

func TestAnIntegersTextDoesNotDependOnItsServersOtherSegments(t *testing.T) {
	e, _ := start(t)
	must(t, load(t, e, 3, parquet(t, `SELECT 1 AS time, 10::INTEGER AS price`)))
	must(t, load(t, e, 4, parquet(t, `SELECT 2 AS time, 0.25::DOUBLE AS price`)))
	text := func(ids ...uint64) string {
		got, err := ask(t.Context(), e, `SELECT price::VARCHAR s FROM t WHERE time = 1`, ids...)
		must(t, err)
		return string(got.Body)
	}
	if alone := text(3); alone != `[{"s":"10"}]` {
		t.Fatalf("alone: got %s", alone)
	}
	knownBug(t, "an integer is cast to text as a DOUBLE if its server has a segment of those", text(3, 4) == `[{"s":"10.0"}]`)
}
