package sequencer_test

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/tidemark/tidemark/internal/store/refusal"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

func putGrowing(name, uri string) string {
	return fmt.Sprintf(`{"op":"put","table":"t","segment":%q,"growing":true,"content":"topic","uri":%q,"replicas":["a"]}`, name, uri)
}

func TestASecondCommitByPutIsRefused(t *testing.T) {
	for name, c := range map[string]struct{ first, second write }{
		"of a name that has gone": {
			change(drop("t", "g"), add("t", "sealed", 1), growing("next")),
			change(with(`"op":"put"`, line("t", "g", 1)), growing("other")),
		},
		"at the first one's offset": {
			guarded(add("t", "sealed", 1), putGrowing("g", "100")),
			change(add("t", "other", 1), putGrowing("g", "100")),
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			if err := c.second(newStore(t, change(putGrowing("g", "0")), c.first), "a"); !refusal.Is(err, refusal.Invalid) || !strings.Contains(err.Error(), "committed") {
				t.Errorf("%s: it got %v", name, err)
			}
		})
	}
}

func TestANewOffsetIsOtherDataAfterAPutThatLeftTheURIOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStore(t, change(putGrowing("g", "0")), change(strings.Replace(putGrowing("g", ""), `"uri":""`, `"rows":5`, 1)))
		id := func() placement.SegmentID {
			_, head := s.History.Head()
			g, _ := head.Table("t").Lookup("g")
			return g.ID
		}
		before := id()
		testkit.Check(guarded(add("t", "sealed", 1), putGrowing("g", "100"))(s, "a"))
		if id() == before {
			t.Error("its replicas go on from the old offset")
		}
	})
}

func TestASecondCommitOfAKeptNameIsRefusedAfterTheNextIsReverted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStore(t, change(putGrowing("g", "0")), guarded(add("t", "first", 1), putGrowing("g", "100")),
			guarded(drop("t", "g"), add("t", "next", 2), growing("renamed")), revert(0))
		err := change(drop("t", "g"), add("t", "again", 1), growing("other"))(s, "a")
		if !strings.Contains(fmt.Sprint(err), "second commit") {
			t.Errorf("it got %v", err)
		}
	})
}

func TestASecondCommitWithTheOpsOfAShardSplitIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStore(t, change(putGrowing("idle", "idle#0"), putGrowing("h", "h#0")), change(drop("t", "h"), add("t", "sealed", 1), putGrowing("next", "h#100")))
		err := change(drop("t", "idle"), with(`"op":"put"`, line("t", "h", 1)), putGrowing("renewed", "idle#0"), putGrowing("other", "h#120"))(s, "a")
		if !refusal.Is(err, refusal.Invalid) || !strings.Contains(err.Error(), "committed") {
			t.Errorf("it got %v", err)
		}
	})
}

func putSealed(name string) string { return with(`"op":"put"`, line("t", name, 1)) }

func splitOf(shard, sealing string) []string {
	return []string{drop("t", shard), sealing, putGrowing("left", "left#0"), putGrowing("right", "right#0")}
}

func TestAShardSplitByUnguardedPutsIsAccepted(t *testing.T) {
	for name, split := range map[string]write{
		"guarded":        guarded(splitOf("g", putSealed("sealed"))...),
		"by an add":      change(splitOf("g", add("t", "sealed", 1))...),
		"by puts":        change(splitOf("g", putSealed("sealed"))...),
		"under its name": change(splitOf("g", putSealed("g"))...),
	} {
		synctest.Test(t, func(t *testing.T) {
			s := newStore(t, change(putGrowing("g", "g#0"), putGrowing("h", "h#0")), change(drop("t", "h"), putSealed("h-0"), putGrowing("next", "h#100")))
			if err := split(s, "a"); err != nil {
				t.Errorf("%s: it got %v", name, err)
			}
		})
	}
}

func TestASecondCommitIsRefusedThoughItMergesShards(t *testing.T) {
	shards := change(putGrowing("g", "g#0"), putGrowing("h", "h#0"), putGrowing("other", "other#0"))
	merge := change(with(`"content":"to 120"`, putSealed("h")), putSealed("g"), putGrowing("merged", "merged#0"))
	synctest.Test(t, func(t *testing.T) { newStore(t, shards, merge) })
	for _, sealed := range []string{"h", "h-0"} {
		synctest.Test(t, func(t *testing.T) {
			s := newStore(t, shards, change(drop("t", "h"), putSealed(sealed), putGrowing("next", "h#100")))
			if err := merge(s, "a"); !refusal.Is(err, refusal.Invalid) || !strings.Contains(err.Error(), "committed") {
				t.Errorf("after a commit as %q, it got %v", sealed, err)
			}
		})
	}
}

func TestASecondCommitIsNoSplitOfAShardThatBeganAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStore(t, change(putGrowing("g", "g#0"), putGrowing("h", "h#0")), change(drop("t", "h"), putSealed("h-0"), putGrowing("next", "h#100")),
			change(drop("t", "g")), revert(0))
		if err := change(splitOf("g", putSealed("h"))...)(s, "a"); !refusal.Is(err, refusal.Invalid) || !strings.Contains(err.Error(), "committed") {
			t.Errorf("it got %v", err)
		}
	})
}
