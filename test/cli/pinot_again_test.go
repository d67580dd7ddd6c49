package cli

import (
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/testkit"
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

// Each table starts with three days of history. Its stream is then made again on day 10, or has expired all that it had.
func TestAPinotStreamThatIsRemadeOrHasExpiredHidesNoRows(t *testing.T) {
	t.Parallel()
	c, _ := start(t, clustertest.Options{Stores: 1, Routers: 1})
	const first, second, again = "t__0__0__20241007T0000Z", "t__0__1__20241007T0100Z", "t__0__0__20241014T0000Z"
	const third, fourth = "t__0__2__20241014T0200Z", "t__0__3__20241014T0300Z"
	type live = map[string]pinotSegment
	for table, streams := range map[string]struct{ was, is live }{
		"consuming": {live{first: {}}, live{again: {from: 10, days: 1}, third: {}}},
		"expired":   {live{first: {days: 5}, second: {}}, live{third: {from: 10, days: 1}, fourth: {}}},
		// It has none of the first stream's numbers, and a late row makes it span day 9, which it lacks.
		"late": {live{first: {days: 10}, second: {}}, live{third: {from: 8, days: 3}, fourth: {}}},
	} {
		t.Run(table, func(t *testing.T) {
			sh := in(t, c.Dir())
			importing := func(days int, l live, flags ...string) []string {
				return importOf(t, table, hybridOf(historyOf(days), l), append(flags, "--prune")...)
			}
			sh.run(importing(3, streams.was)...)
			sh.fails("unknown table", "query", table)
			sh.run(importing(3, streams.was, wholeBefore(3))...)

			sh.fails("--history-whole-before", importing(10, streams.is)...)
			sh.fails("nothing takes its place", importing(10, streams.is, wholeBefore(3), "--dry-run")...)
			sh.fails("nothing takes its place", importing(10, streams.is, wholeBefore(3))...)
			if !sh.readsHistoryTo(table, 3) {
				t.Error("a refused import moved the boundary")
			}
			sh.run(importing(10, streams.is, wholeBefore(10))...)
			if !sh.readsHistoryTo(table, 10) {
				t.Error("the last day is read from a stream that began after it")
			}
		})
	}
}

func wholeBefore(n int) string { return "--history-whole-before=" + day(n) }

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
