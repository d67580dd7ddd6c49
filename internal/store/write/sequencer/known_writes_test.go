package sequencer_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/go-faster/jx"

	"github.com/tidemark/tidemark/internal/store/log/lines"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestAPlainReadThatIsCutAndThenCompactedIsNotPrunedFrom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStore(t, change(add("t", "first", 1), add("t", "second", 2)))
		cut := jx.Writer{Buf: []byte(line("t", "first", 1))}
		lines.MarkMoreFollow(&cut)
		if err := importOf(prune, cut.String())(s, "a"); err == nil || !strings.Contains(err.Error(), "cut short") {
			t.Fatalf("as it was read, it gave %v", err)
		}
		var compacted bytes.Buffer // As by jq -c.
		testkit.Check(json.Compact(&compacted, cut.Buf))
		err := importOf(prune, compacted.String())(s, "a")
		testkit.KnownBug(t, "a plain read that broke off is pruned from after jq", err == nil && !strings.Contains(s.state(), "t/second"))
	})
}

func TestAnAddWithNoVersionDoesNotDoubleARebuildThatReadItsFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStore(t, change(add("t", "am", 1)))
		addErr, rebuildErr := whileItLoads(s, change(add("t", "pm", 1)), change(rebuild("day", `"am"`)))
		if addErr != nil && rebuildErr != nil {
			t.Fatalf("both were refused: %v; %v", addErr, rebuildErr)
		}
		testkit.KnownBug(t, "an add with no if_version commits after a rebuild of its time", inTurn(lists("t/day"), lists("t/pm"))(s, "a") == nil)
	})
}

func TestTheRevertOfADropDoesNotDoubleAReloadThatHasNoRange(t *testing.T) {
	load := func(name string) write {
		return change(fmt.Sprintf(`{"op":"add","table":"t","segment":%[1]q,"content":%[1]q,"uri":%[1]q,"rows":50,"replicas":["a"]}`, name))
	}
	synctest.Test(t, func(t *testing.T) {
		s := newStore(t, load("first"), change(drop("t", "first")))
		testkit.Check(load("again")(s, "a"))
		doubled := inTurn(revert(0), inTurn(lists("t/first"), lists("t/again")))(s, "a") == nil
		testkit.KnownBug(t, "a revert brings a segment back beside a reload with no range, and another content and uri", doubled)
	})
}
