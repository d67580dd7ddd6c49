package cli

import (
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/plan"
)

// historyOf has a segment for each of so many days.
func historyOf(days int) map[string]pinotSegment {
	history := map[string]pinotSegment{}
	for n := range days {
		history[fmt.Sprint("h", n)] = pinotSegment{from: n, days: 1}
	}
	return history
}

func (sh shell) readsHistoryTo(table string, n int) bool {
	return strings.Contains(strings.Join(strings.Fields(sh.run("query", table, "--plan", "--json")), ""), `"end":`+day(n))
}

func TestAnImportedBoundaryFollowsTheStream(t *testing.T) {
	t.Parallel()
	c, _ := start(t, clustertest.Options{Stores: 1, Routers: 1})
	// Days 3 and 10.
	const first, second, again = "t__0__0__20241007T0000Z", "t__0__1__20241007T0100Z", "t__0__0__20241014T0000Z"
	type live = map[string]pinotSegment
	// run starts with three days of history, and a stream that began after them.
	run := func(table string, test func(t *testing.T, sh shell, update func(days int, l live))) {
		t.Run(table, func(t *testing.T) {
			sh := in(t, c.Dir())
			update := func(days int, l live) { sh.run(importOf(t, table, hybridOf(historyOf(days), l), "--prune")...) }
			update(3, live{first: {}})
			if !sh.readsHistoryTo(table, 3) {
				t.Fatal("a new stream hides the history's last day")
			}
			test(t, sh, update)
		})
	}

	run("replayed", func(t *testing.T, sh shell, update func(int, live)) {
		update(3, live{first: {days: 2}, second: {from: 2, days: 2}})
		if !sh.readsHistoryTo("replayed", 2) {
			t.Error("the last day is not the stream's, though that goes back further")
		}
	})
	run("remade", func(t *testing.T, sh shell, update func(int, live)) {
		update(10, live{again: {}})
		if !sh.readsHistoryTo("remade", 10) {
			t.Error("the last day is read from a stream that began after it")
		}
	})
	run("late", func(t *testing.T, sh shell, update func(int, live)) {
		update(3, live{first: {from: 1, days: 3}})
		if !sh.readsHistoryTo("late", 3) {
			t.Error("one late row gave the last day to the stream")
		}
	})
	run("stated", func(t *testing.T, sh shell, update func(int, live)) {
		sh.run("table", "set", "stated", "whole_from="+day(0))
		update(3, live{first: {}})
		if !sh.readsHistoryTo("stated", 2) {
			t.Error("the operator's word on this stream was overruled")
		}
		update(10, live{again: {}})
		if !sh.readsHistoryTo("stated", 10) {
			t.Error("the operator's word on another stream was kept")
		}
	})
	run("between", func(t *testing.T, sh shell, update func(int, live)) {
		before := ask[committed](sh, "table", "list").Version
		update(10, live{again: {}})
		log := testkit.Must(c.Store().Log(t.Context(), before))
		defer log.Close()
		var segments, setting uint64
		for line, err := range log.All() {
			must(t, err)
			text := string(testkit.Must(json.Marshal(line)))
			if segments == 0 && strings.Contains(text, again) {
				segments = line.Version
			}
			if whole, _ := plan.WholeFrom(line.Settings["between"]); setting == 0 && whole >= (firstDay+10)*dayMillis {
				setting = line.Version
			}
		}
		if segments == 0 || setting == 0 {
			t.Fatalf("the stream came in version %d, and its whole_from in %d", segments, setting)
		}
		if setting > segments {
			t.Errorf("the stream came in version %d, before its whole_from in %d", segments, setting)
		}
	})
	// These files are also those of a new stream with a late row.
	run("spanning", func(t *testing.T, sh shell, update func(int, live)) {
		update(3, live{first: {days: 4}})
		testkit.KnownBug(t, "a stream that replays old rows into one segment with new ones is read only from when it began", sh.readsHistoryTo("spanning", 3))
	})
}

func TestAnUpsertTableTakesASegmentThatNoServerHasLoaded(t *testing.T) {
	t.Parallel()
	c, _ := start(t, clustertest.Options{Stores: 1, Routers: 1})
	const old, sealed, unloaded = "t__0__0__x", "t__0__1__x", "t__0__2__x"
	for table, after := range map[string]map[string]pinotSegment{
		"added":     {old: {days: 1}, sealed: {}, unloaded: {}},
		"committed": {old: {days: 1}, sealed: {from: 1, days: 1}, unloaded: {}},
		"trimmed":   {sealed: {from: 1, days: 1}, unloaded: {}},
	} {
		t.Run(table, func(t *testing.T) {
			sh := in(t, c.Dir())
			h := half{config: `,"upsertConfig":{"mode":"FULL"}`, segments: map[string]pinotSegment{old: {days: 1}, sealed: {}}}
			sh.run(importOf(t, table, map[string]half{"REALTIME": h})...)

			h.segments = after
			args := importOf(t, table, map[string]half{"REALTIME": h}, "--prune")
			var view map[string]map[string]any
			must(t, json.Unmarshal(testkit.Must(os.ReadFile(args[1])), &view))
			delete(view["REALTIME"], unloaded)
			args[1] = file(t, "view.json", string(testkit.Must(json.Marshal(view))))
			sh.run(args...)
			if out, _, err := sh.try("query", table+"_REALTIME"); err == nil || !strings.Contains(out, unloaded) {
				t.Errorf("the new segment is not reported missing: %s, %v", out, err)
			}
		})
	}
}
