package sequencer_test

import (
	"strings"
	"testing"
	"testing/synctest"
)

var nextStream = strings.Replace(stream, "stream", "next", 1)

func TestNoTimeIsHandedToALiveHalfThatHasDroppedIt(t *testing.T) {
	halves := change(add("old", "day-0", 0), add("new", "day-0", 0), add("new", "day-1", 1), add("new", "day-2", 2))
	switched := inTurn(change(joinAt(1)), change(add("rebuilt", "day-0", 0), add("rebuilt", "day-1", 1), set("h", `"history_table":"rebuilt","boundary":200`)))
	dropped := change(drop("new", "day-1"))
	streaming := change(add("old", "day-0", 0), stream, joinAt(1))
	pushed, movedOn := change(add("old", "day-1", 1), cover(1, 2)), change(drop("new", "stream"), nextStream)
	for name, c := range map[string]struct {
		earlier []write
		last    write
		why     string
	}{
		"a guarded join":                 {[]write{halves}, inTurn(dropped, guarded(joinAt(1))), `segment "day-1"`},
		"one after an earlier day went":  {[]write{halves}, inTurn(change(drop("new", "day-0")), guarded(joinAt(1))), ""},
		"one after a commit":             {[]write{halves, change(stream)}, inTurn(change(drop("new", "stream"), add("new", "day-3", 3), nextStream), guarded(joinAt(1))), ""},
		"a switch back":                  {[]write{halves, switched, dropped}, change(joinAt(1)), "cannot go back"},
		"one before any drop":            {[]write{halves, switched}, change(joinAt(1)), ""},
		"a stream's move that is undone": {[]write{streaming, pushed, movedOn, revert(0)}, change(cover(2, 1)), ""},
		"one that is redone":             {[]write{streaming, pushed, movedOn, revert(0), revert(0)}, change(cover(2, 1)), "cannot go back"},
		"and undone again":               {[]write{streaming, pushed, movedOn, revert(0), revert(0), revert(0)}, change(cover(2, 1)), ""},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				if err := c.last(newStore(t, c.earlier...), "a"); (err != nil) != (c.why != "") || err != nil && !strings.Contains(err.Error(), c.why) {
					t.Errorf("got %v, want %q", err, c.why)
				}
			})
		})
	}
}

func TestARevertOfACommitTakesNoOtherLiveSegmentWithIt(t *testing.T) {
	byTime := change(add("old", "day-0", 0), stream, joinAt(1))
	commit := change(drop("new", "stream"), add("new", "day-2", 2), nextStream)
	for name, c := range map[string]struct {
		earlier []write
		refused bool
	}{
		"an add":                  {[]write{byTime, change(add("new", "day-1", 1)), commit}, true},
		"another stream":          {[]write{byTime, change(strings.ReplaceAll(nextStream, "next", "other")), commit}, true},
		"one by segments":         {[]write{change(add("old", "day-0", 0), stream, join(bySegments)), change(add("new", "day-1", 1)), commit}, true},
		"one behind the boundary": {[]write{byTime, change(add("new", "day-0", 0)), commit}, false},
		"its compaction":          {[]write{byTime, commit, change(drop("new", "day-2"), add("new", "merged", 2))}, false},
		"another commit":          {[]write{byTime, commit, change(drop("new", "next"), add("new", "day-3", 3))}, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				if err := revertLast(2)(newStore(t, c.earlier...), "a"); (err != nil) != c.refused || err != nil && !strings.Contains(err.Error(), "no commit") {
					t.Errorf("got %v, want refused %v", err, c.refused)
				}
			})
		})
	}
}

func TestARevertOfACommitTakesNoCompactedLiveFileWithIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStore(t, change(add("old", "day-0", 0), add("new", "day-1", 1), stream, joinAt(1)), change(add("new", "file", 2)),
			change(drop("new", "file"), drop("new", "day-1"), strings.Replace(add("new", "merged", 1), "200", "300", 1)),
			change(drop("new", "stream"), add("new", "day-3", 3), nextStream))
		if err := revertLast(3)(s, "a"); err == nil || !strings.Contains(err.Error(), "no commit") {
			t.Errorf("with the file's add, got %v", err)
		}
		if err := revertLast(2)(s, "a"); err != nil {
			t.Errorf("without it, got %v", err)
		}
	})
}

func TestARevertOfACommitWithNoSuccessorTakesNoOtherStream(t *testing.T) {
	const none, zero, one = ``, `"partition":0,`, `"partition":1,`
	in := func(partition, op string) string { return "{" + partition + op[1:] }
	for name, c := range map[string]struct {
		ended, begun         string
		beginsFirst, refused bool
	}{
		"one that began before":             {none, none, true, true},
		"one that began after":              {none, none, false, true},
		"one of its partition, from before": {zero, zero, true, true},
		"one of another partition":          {zero, one, false, true},
		"its successor, added later":        {zero, zero, false, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			first, second := change(drop("new", "stream"), in(c.ended, add("new", "day-2", 2))), change(in(c.begun, nextStream))
			if c.beginsFirst {
				first, second = second, first
			}
			s := newStore(t, change(add("old", "day-0", 0), in(c.ended, stream), joinAt(1)), first, second)
			if err := revertLast(2)(s, "a"); (err != nil) != c.refused || err != nil && !strings.Contains(err.Error(), "no commit") {
				t.Errorf("%s: got %v, want refused %v", name, err, c.refused)
			}
		})
	}
}
