package main

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
)

func TestAGrowingSegmentHasEveryWholeLineUpToItsProgress(t *testing.T) {
	e, dir := start(t)
	e.files.root = dir
	file, err := os.Create(filepath.Join(dir, "stream"))
	must(t, err)
	defer file.Close()
	add := func(text string) {
		_, err := file.WriteString(text)
		must(t, err)
	}
	// expect waits for the progress to reach now, and then wants that many rows beside segment 1's seven.
	expect := func(want string) {
		t.Helper()
		for now := time.Now().UnixMilli(); ; time.Sleep(pollEvery / 10) {
			result, err := ask(t.Context(), e, "SELECT count(*) - 7 AS n FROM t", 1, 3)
			must(t, err)
			if result.Progress <= now {
				continue
			}
			if string(result.Body) != `[{"n":`+want+`}]` {
				t.Fatalf("got %s, want %s", result.Body, want)
			}
			return
		}
	}

	add(`{"time":"BIGINT"}` + "\n" + `{"time":0}` + "\n")
	err = e.files.Load(t.Context(), []client.SegmentInfo{
		{ID: 3, Growing: true, URI: "stream#29"},
		{ID: 4, Growing: true, URI: "stream#28"},
		{ID: 5, Growing: true, URI: "stream#30"},
		{ID: 6, Growing: true, URI: "stream"},
	})
	if failed, _ := errors.AsType[client.LoadErrors](err); len(failed) != 3 || failed[3] != nil {
		t.Fatalf("only the offset at the start of a line should load: %#v", err)
	}
	expect("0")
	add(`{"time":1}` + "\n" + `{"time":2}` + "\n" + `{"ti`)
	expect("2")
	add(`me":3}` + "\n")
	expect("3")
	if _, err := ask(t.Context(), e, `FROM "3.rows"`, 1); !rejected(err) {
		t.Errorf("a query named a growing segment's table: %v", err)
	}

	add("not JSON\n")
	stalled := time.Now().UnixMilli()
	time.Sleep(3 * pollEvery)
	if progress := e.files.Progress()[3]; progress == 0 || progress > stalled {
		t.Errorf("the progress is %d, with a row of %d unread", progress, stalled)
	}
	must(t, e.files.Unload([]uint64{3}))
	if _, held := e.files.Lookup(3); held || len(e.files.Progress()) > 0 {
		t.Error("the segment is still held")
	}
}
