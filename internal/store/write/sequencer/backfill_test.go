package sequencer_test

import (
	"strings"
	"testing"
	"testing/synctest"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestARebuildWithABackfillIsGuardedAgainstTheLiveHalfToo(t *testing.T) {
	const backfill = `{"op":"backfill","table":"h"}`
	joined := change(add("t", "day", 1), add("new", "part", 2), set("h", `"history_table":"t","live_table":"new",`+bySegments))
	rebuilt, late := change(rebuild("again", `"day"`), backfill), guarded(add("new", "late", 1))
	for name, c := range map[string]struct {
		rival, last write
		why         string
	}{
		"after a late file":           {late, rebuilt, `segment "late"`},
		"before an import":            {rebuilt, importOf(client.ImportOptions{}, line("new", "late", 1)), "was rebuilt"},
		"before one of another day":   {rebuilt, importOf(client.ImportOptions{}, line("new", "next", 3)), ""},
		"before one":                  {rebuilt, late, "rebuilt that time"},
		"after a file of another day": {change(add("new", "next", 3)), rebuilt, ""},
		"a compaction":                {late, change(with(`"compaction":true`, rebuild("again", `"day"`))), ""},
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

func TestAGuardedAddWithABackfillIsGuardedAgainstTheLiveHalf(t *testing.T) {
	const backfill = `{"op":"backfill","table":"h"}`
	filled, late := guarded(add("old", "late", 1), backfill), guarded(add("new", "late", 1))
	for name, c := range map[string]struct {
		rival, last write
		why         string
	}{
		"after a late file":           {late, filled, "after if_version"},
		"before one":                  {filled, late, "rebuilt that time"},
		"before an import":            {filled, importOf(client.ImportOptions{}, line("new", "late", 1)), "was rebuilt"},
		"after a file of another day": {change(add("new", "next", 3)), filled, ""},
		"before one of another day":   {filled, guarded(add("new", "next", 3)), ""},
		"after another backfill":      {guarded(add("old", "other", 1), backfill), filled, "rebuilt that time"},
		"after one of another day":    {guarded(add("old", "other", 3), backfill), filled, ""},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := newStore(t, change(add("old", "day-0", 0), add("new", "part", 2), join(bySegments)))
				testkit.Check(c.rival(s, "a"))
				if err := c.last(s, "a"); (err != nil) != (c.why != "") || err != nil && !strings.Contains(err.Error(), c.why) {
					t.Errorf("got %v, want %q", err, c.why)
				}
			})
		})
	}
}
