package sequencer_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/tidemark/tidemark/internal/store/refusal"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestACutReadFromTheLastReleasePrunesNothingAfterItIsCompacted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStore(t, change(add("t", "first", 1), add("t", "second", 2)))
		cut := strings.TrimSuffix(line("t", "first", 1), "}") + " }" // In 31564537 only this space says that more follow.
		if err := importOf(prune, cut)(s, "a"); !strings.Contains(fmt.Sprint(err), "cut short") {
			t.Fatalf("as it was written, the file got %v", err)
		}
		testkit.Check(lists("t/second")(s, "a"))

		var compacted bytes.Buffer // As by jq -c.
		testkit.Check(json.Compact(&compacted, []byte(cut)))
		err := importOf(prune, compacted.String())(s, "a")
		testkit.KnownBug(t, "a cut read from 31564537 prunes the segments past the cut, after jq", err == nil && lists("t/second")(s, "a") != nil)
	})
}

func TestARevertDoublesNoReloadOfASegmentThatAnUnrelatedOneSpanned(t *testing.T) {
	// One version drops a file by mistake, and adds another. The first is loaded again, and then that version is reverted.
	const file = `"uri":"/am","content":"1"`
	other := with(`"uri":"/other","content":"2"`, line("t", "other", 1))
	for name, c := range map[string]struct {
		first, later string
		reload       bool
	}{
		"the same file":      {file, with(file, add("t", "later", 1)), true},
		"a range put right":  {file, with(file, add("t", "later", 2)), true},
		"the same uri":       {`"uri":"/am"`, with(`"uri":"/am"`, add("t", "later", 1)), true},
		"a copy":             {file, with(`"uri":"/copy","content":"1"`, add("t", "later", 1)), true},
		"neither is named":   {`"uri":null`, add("t", "later", 1), true},
		"the first is named": {file, add("t", "later", 1), true},
		"each by one field":  {`"content":"1"`, with(`"uri":"/am"`, add("t", "later", 1)), true},
		"another file":       {file, with(`"uri":"/pm","content":"3"`, add("t", "later", 1)), false},
		"a shared uri":       {`"uri":"/all"`, with(`"uri":"/all"`, add("t", "later", 2)), false},
		"a shared content":   {file, with(`"uri":"/pm","content":"1"`, strings.Replace(add("t", "later", 1), `"rows":50`, `"rows":7`, 1)), false},
	} {
		for _, mistake := range []string{other, large(other)} {
			for i, run := range []race{beforeItStarts, onItsWay} {
				synctest.Test(t, func(t *testing.T) {
					s := newStore(t, change(with(c.first, add("t", "first", 1))), importOf(prune, mistake))
					err, addErr := run(s, revert(0), change(c.later))
					if addErr != nil || (err != nil) != c.reload || err != nil && !refusal.Is(err, refusal.NeedsForce) {
						t.Errorf("%s, %d bytes, race %d: the revert got %v, and the add %v", name, len(mistake), i, err, addErr)
					}
				})
			}
		}
	}
}

// revertsBeside reports whether the swap of "first" for another segment is reverted after a later add, with no force.
func revertsBeside(t *testing.T, first, other, later string) (reverted bool) {
	synctest.Test(t, func(t *testing.T) {
		err := revert(1)(newStore(t, change(first), change(drop("t", "first"), other), change(later)), "a")
		if reverted = err == nil; !reverted && !refusal.Is(err, refusal.NeedsForce) {
			t.Fatal(err)
		}
	})
	return reverted
}

func TestARevertDoublesNoReloadOfASpannedSegmentThatHasNoURIOrContent(t *testing.T) {
	if revertsBeside(t, add("t", "first", 1), add("t", "other", 1), add("t", "again", 1)) {
		t.Error("the rows are listed twice")
	}
}

func addFile(name string, rows int) string {
	return with(`"uri":"/`+name+`","content":"`+name+`"`, strings.Replace(add("t", name, 1), `"rows":50`, fmt.Sprint(`"rows":`, rows), 1))
}

func TestARevertDoublesNoRowsThatACompactionLeftOutAndAWriterLoadedAgain(t *testing.T) {
	if revertsBeside(t, addFile("first", 50), addFile("compacted", 43), addFile("rest", 7)) {
		t.Error("the rows are listed twice")
	}
	if !revertsBeside(t, addFile("first", 50), addFile("compacted", 50), addFile("late", 7)) {
		t.Error("late rows bar the revert of a compaction that kept every row")
	}
}

func TestARevertDoublesNoReloadThatLooksLikeLateRowsAfterACompaction(t *testing.T) {
	testkit.KnownBug(t, "a revert lists rows twice, if as many others took their place and they were loaded again as other data",
		revertsBeside(t, addFile("first", 50), addFile("other", 50), addFile("again", 50)))
}
