package cli

import (
	"encoding/json"
	"fmt"
	"os"
	"regexp"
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

func TestAnImportedBoundaryFollowsTheStream(t *testing.T) {
	t.Parallel()
	c, _ := start(t, clustertest.Options{Stores: 1, Routers: 1})
	// Days 3 and 10.
	const first, second, again = "t__0__0__20241007T0000Z", "t__0__1__20241007T0100Z", "t__0__0__20241014T0000Z"
	type live = map[string]pinotSegment
	importing := func(t *testing.T, table string, days int, l live) []string {
		return importOf(t, table, hybridOf(historyOf(days), l), "--prune")
	}
	// state runs the command that an import has asked for, with a day for its TIME.
	state := func(t *testing.T, sh shell, said string, n int) {
		t.Helper()
		command := regexp.MustCompile(`tidemark (table set .*)=TIME`).FindStringSubmatch(said)
		if command == nil {
			t.Fatalf("no command in %q", said)
		}
		sh.run(strings.Fields(command[1] + "=" + day(n))...)
	}
	// run starts with three days of history, and a stream that was made after them. It passes on what the import said.
	run := func(table string, test func(t *testing.T, sh shell, said string)) {
		t.Run(table, func(t *testing.T) {
			sh := in(t, c.Dir())
			out, notes, err := sh.try(importing(t, table, 3, live{first: {}})...)
			must(t, err)
			if plan, _, err := sh.try("query", table, "--plan"); err == nil {
				t.Fatalf("nothing shows how far back the stream goes, and yet: %s", plan)
			}
			test(t, sh, out+notes)
		})
	}

	// The files are the same for a replay that fills one segment, and for a new stream with a late row.
	for table, c := range map[string]struct{ wholeFrom, historyTo int }{"spanning": {0, 2}, "late": {3, 3}} {
		run(table, func(t *testing.T, sh shell, said string) {
			committed := importing(t, table, 3, live{first: {days: 4}, second: {}})
			for range 2 {
				sh.run(committed...)
				if plan, _, err := sh.try("query", table, "--plan"); err == nil {
					t.Fatalf("the first commit was taken for the operator's word: %s", plan)
				}
			}
			state(t, sh, said, c.wholeFrom)
			sh.run(committed...)
			if !sh.readsHistoryTo(table, c.historyTo) {
				t.Errorf("the history is not read to day %d", c.historyTo)
			}
		})
	}
	run("replayed", func(t *testing.T, sh shell, said string) {
		state(t, sh, said, 0)
		for _, l := range []live{{first: {}}, {first: {days: 2}, second: {from: 2, days: 2}}} {
			sh.run(importing(t, "replayed", 3, l)...)
			if !sh.readsHistoryTo("replayed", 2) {
				t.Error("the operator's word on this stream was overruled")
			}
		}
	})
	run("remade", func(t *testing.T, sh shell, said string) {
		state(t, sh, said, 0)
		remade := importing(t, "remade", 10, live{again: {}})
		before := ask[committed](sh, "table", "list").Version
		sh.fails("whole_from", append(remade, "--dry-run")...)
		_, complaint, err := sh.try(remade...)
		if after := ask[committed](sh, "table", "list").Version; err == nil || after != before {
			t.Fatalf("the operator's word on another stream was kept: %v, and version %d became %d", err, before, after)
		}
		contains(t, complaint+err.Error(), "first import remade_OFFLINE by itself")
		sh.run(importOf(t, "remade", map[string]half{"OFFLINE": {segments: historyOf(10)}}, "--prune")...)
		if !sh.readsHistoryTo("remade", 9) {
			t.Error("the history's last day is read before the operator has vouched for it")
		}
		state(t, sh, complaint+err.Error(), 10)
		sh.run(remade...)
		if !sh.readsHistoryTo("remade", 10) {
			t.Error("the last day is read from a stream that began after it")
		}
	})
	// The first row is late, so the ranges show no hole.
	const againNext = "t__0__1__20241014T0100Z"
	for table, old := range map[string]live{"consuming": {first: {}}, "sealed": {first: {days: 2}, second: {}}} {
		run(table, func(t *testing.T, sh shell, said string) {
			state(t, sh, said, 0)
			sh.run(importing(t, table, 3, old)...)
			_, early, err := sh.try(importing(t, table, 10, live{again: {}})...)
			if err == nil {
				t.Fatal("the operator's word on another stream was kept")
			}
			early += err.Error()
			sh.run(importOf(t, table, map[string]half{"OFFLINE": {segments: historyOf(10)}}, "--prune")...)
			afterCommit := importing(t, table, 10, live{again: {from: 8, days: 3}, againNext: {}})
			_, late, err := sh.try(afterCommit...)
			if err == nil {
				t.Fatal("the first commit ended the refusal")
			}
			// Either refusal's command names the stream.
			state(t, sh, map[string]string{"consuming": early, "sealed": late + err.Error()}[table], 10)
			sh.run(afterCommit...)
			if !sh.readsHistoryTo(table, 10) {
				t.Error("the last day is read from a stream that began after it")
			}
		})
	}
	run("expired", func(t *testing.T, sh shell, said string) {
		state(t, sh, said, 0)
		sh.run(importing(t, "expired", 3, live{first: {days: 2}, second: {}})...)
		sh.run(importOf(t, "expired", map[string]half{"OFFLINE": {segments: historyOf(10)}}, "--prune")...)
		remade := importing(t, "expired", 10, live{againNext: {from: 8, days: 3}, "t__0__2__20241014T0200Z": {}})
		_, complaint, err := sh.try(remade...)
		if err == nil {
			t.Fatal("a stream that has lost its first segment was taken for the earlier one")
		}
		state(t, sh, complaint+err.Error(), 10)
		sh.run(remade...)
		if !sh.readsHistoryTo("expired", 10) {
			t.Error("the last day is read from a stream that began after it")
		}
	})
	t.Run("halfpushed", func(t *testing.T) {
		const table = "halfpushed"
		sh := in(t, c.Dir())
		// Day 2 is in two segments of the history, of which the second comes later.
		sh.run(importing(t, table, 3, live{first: {from: 1, days: 1}, second: {from: 2, days: 1}})...)
		history := historyOf(10)
		history["rest"] = pinotSegment{from: 2, days: 1}
		remade := importOf(t, table, hybridOf(history, live{again: {}}), "--prune")
		_, complaint, err := sh.try(remade...)
		if err == nil || !sh.readsHistoryTo(table, 2) {
			t.Fatalf("the import got %v, or the half-pushed day is read from the history", err)
		}
		sh.run(importOf(t, table, map[string]half{"OFFLINE": {segments: history}}, "--prune")...)
		sh.answers(2, table, "--start", day(2), "--end", day(3))
		state(t, sh, complaint+err.Error(), 10)
		sh.answers(2, table, "--start", day(2), "--end", day(3))
		sh.run(remade...)
		sh.answers(2, table, "--start", day(2), "--end", day(3))
		sh.answers(1, table, "--start", day(9), "--end", day(10))
	})
	run("unlagged", func(t *testing.T, sh shell, _ string) {
		sh.run("table", "set", "unlagged", "history_table=unlagged_OFFLINE", "live_table=unlagged_REALTIME", "boundary_lag=0")
		sh.run(importing(t, "unlagged", 10, live{again: {}})...)
		if !sh.readsHistoryTo("unlagged", 10) {
			t.Error("the history is not read to its end")
		}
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
