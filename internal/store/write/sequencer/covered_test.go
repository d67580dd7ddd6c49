package sequencer_test

import (
	"strings"
	"testing"
	"testing/synctest"

	"github.com/tidemark/tidemark/internal/testkit"
)

func TestAGuardedDropIsRefusedOnlyIfItsTimeWasCoveredSince(t *testing.T) {
	halves := change(add("old", "day-0", 0), add("old", "day-1", 1), add("old", "am", 2), add("old", "pm", 2), add("old", "next", 3), stream)
	joined := []write{halves, change(joinAt(2))}
	for name, c := range map[string]struct {
		earlier     []write
		rival, last write
		refused     bool
	}{
		"a part, after its cover": {joined, change(cover(2, 3)), guarded(drop("old", "am")), true},
		"a part, after the join":  {[]write{halves}, change(joinAt(3)), guarded(drop("old", "am")), true},
		"a day that was covered":  {joined, change(cover(2, 3)), guarded(drop("old", "day-0")), false},
		"one that is not yet":     {joined, change(cover(2, 3)), guarded(drop("old", "next")), false},
		"both of those":           {joined, change(cover(2, 3)), guarded(drop("old", "day-0"), drop("old", "next")), false},
		"after another setting":   {joined, change(set("h", `"x_owner":"me"`)), guarded(drop("old", "day-0")), false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := newStore(t, c.earlier...)
				testkit.Check(c.rival(s, "a"))
				if err := c.last(s, "a"); (err != nil) != c.refused || err != nil && !strings.Contains(err.Error(), "covered that time") {
					t.Errorf("got %v, want refused %v", err, c.refused)
				}
			})
		})
	}
}

func TestARebuildWithABackfillIsGuardedAgainstTheLiveHalfToo(t *testing.T) {
	const backfill = `{"op":"backfill","table":"h"}`
	joined := change(add("t", "day", 1), add("new", "part", 2), set("h", `"history_table":"t","live_table":"new",`+bySegments))
	rebuilt, late := change(rebuild("again", `"day"`), backfill), guarded(add("new", "late", 1))
	for name, c := range map[string]struct {
		rival, last write
		why         string
	}{
		"after a late file":           {late, rebuilt, `segment "late"`},
		"before one":                  {rebuilt, late, "rebuilt that time"},
		"after a file of another day": {change(add("new", "next", 3)), rebuilt, ""},
		"a compaction":                {late, change(rebuild("again", `"day"`)), ""},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := newStore(t, joined)
				testkit.Check(c.rival(s, "a"))
				if err := c.last(s, "a"); (err != nil) != (c.why != "") || err != nil && !strings.Contains(err.Error(), c.why) {
					t.Errorf("got %v, want %q", err, c.why)
				}
			})
		})
	}
}
