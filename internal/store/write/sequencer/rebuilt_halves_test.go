package sequencer_test

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/testkit"
)

// A rebuild may have read a late file of day 1. Whichever way a query comes to read both, the second to commit is refused.
func TestALateFileIsNeverListedBesideRebuiltData(t *testing.T) {
	const backfill = `{"op":"backfill","table":"h"}`
	var (
		day      = change(add("t", "day", 1), add("new", "part", 2))
		joining  = set("h", `"history_table":"t","live_table":"new",`+bySegments)
		joined   = change(joining)
		rebuilt  = change(rebuild("again", `"day"`))
		late     = guarded(add("new", "late", 1))
		imported = importOf(client.ImportOptions{}, line("new", "late", 1))
		liveDay  = change(add("t", "earlier", 0), add("new", "part", 1), joining)
		takenIn  = change(`{"op":"replace","table":"new","unchanged_since":BASE,"drop":["part"],"add":[]}`, add("t", "day", 1))
		ofLive   = func(dropped string) write {
			return change(strings.Replace(rebuild("late", dropped), `"table":"t"`, `"table":"new"`, 1))
		}
	)
	for name, c := range map[string]struct {
		before      []write
		rival, last write
		why         string
	}{
		"the history is rebuilt first":        {[]write{day, joined}, rebuilt, late, "rebuilt that time"},
		"and the file has no guard":           {[]write{day, joined}, rebuilt, change(add("new", "late", 1)), "may have read its rows"},
		"and the file is imported":            {[]write{day, joined}, rebuilt, imported, "was rebuilt"},
		"and the file comes as a rebuild":     {[]write{day, joined}, rebuilt, ofLive(""), `"t", which is in its time range`},
		"the history is rebuilt last":         {[]write{day, joined}, late, rebuilt, `segment "late"`},
		"a handover, and then a backfill":     {[]write{liveDay}, takenIn, guarded(add("t", "late", 1), backfill), "rebuilt that time"},
		"a backfill, and then a handover":     {[]write{liveDay}, guarded(add("t", "late", 1), backfill), takenIn, `segment "late"`},
		"a plain handover of a rebuilt day":   {[]write{liveDay}, ofLive(`"part"`), change(drop("new", "late"), add("t", "day", 1)), ""},
		"a rebuilt table is joined":           {[]write{day, rebuilt}, joined, late, "rebuilt that time"},
		"it is joined before an import":       {[]write{day, rebuilt}, joined, imported, "may have been rebuilt"},
		"it is joined before a rebuild":       {[]write{day, rebuilt}, joined, ofLive(""), "rebuilt that time"},
		"it is joined as it is rebuilt":       {[]write{day}, change(rebuild("again", `"day"`), joining), late, "rebuilt that time"},
		"it is joined before another day":     {[]write{day, rebuilt}, joined, guarded(add("new", "next", 3)), ""},
		"a rebuild is brought back":           {[]write{day, rebuilt, revert(0)}, revert(0), guarded(add("t", "late", 1)), "rebuilt that time"},
		"it is brought back to a history":     {[]write{day, joined, rebuilt, revert(0)}, revert(0), late, "rebuilt that time"},
		"its dropped table is brought back":   {[]write{day, rebuilt, change(`{"op":"drop_table","table":"t"}`)}, revert(0), change(add("t", "late", 1)), "may have read its rows"},
		"a day that none rebuilt comes back":  {[]write{day, change(drop("t", "day"))}, revert(0), guarded(add("t", "late", 1)), ""},
		"a table that had none is taken back": {[]write{day, change(`{"op":"drop_table","table":"t"}`)}, revert(0), change(add("t", "late", 1)), ""},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := newStore(t, c.before...)
				testkit.Check(c.rival(s, "a"))
				if err := c.last(s, "a"); (err != nil) != (c.why != "") || !strings.Contains(fmt.Sprint(err), c.why) {
					t.Errorf("got %v, want %q", err, c.why)
				}
			})
		})
	}
}
