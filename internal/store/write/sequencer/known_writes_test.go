package sequencer_test

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/store/refusal"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestAnAddThatIsSentAfterARebuildReadItsFileDoesNotDoubleIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStore(t, change(add("t", "am", 1)), change(rebuild("day", `"am"`)))
		testkit.KnownBug(t, "an add with no if_version commits after a rebuild of its time", change(add("t", "pm", 1))(s, "a") == nil)
	})
}

func TestAShardSplitByUnguardedPutsIsAccepted(t *testing.T) {
	put := putSealed("sealed")
	split := func(send func(...string) write, sealing string) (err error) {
		synctest.Test(t, func(t *testing.T) {
			s := newStore(t, change(putGrowing("g", "g#0"), putGrowing("h", "h#0")))
			err = send(drop("t", "g"), sealing, putGrowing("left", "left#0"), putGrowing("right", "right#0"))(s, "a")
		})
		return err
	}
	testkit.Check(split(guarded, put))
	testkit.Check(split(change, add("t", "sealed", 1)))
	testkit.KnownBug(t, "a shard split by puts with no if_version is taken for a second commit", refusal.Is(split(change, put), refusal.Invalid))
}

func TestAnImportInATableWithNoRangesOutlastsACompactionOfOtherRows(t *testing.T) {
	segment := func(name, content string) string {
		return fmt.Sprintf(`{"segment":%q,"content":%q,"replicas":["SERVER"]}`, name, content)
	}
	synctest.Test(t, func(t *testing.T) {
		const adds = `"op":"add","table":"t"`
		s := newStore(t, change(with(adds, segment("own", "1")), with(adds, segment("other", "2"))))
		err, compactErr := beforeItStarts(s, importOf(client.ImportOptions{}, with(`"table":"t"`, segment("own", "3"))),
			change(`{"op":"replace","table":"t","unchanged_since":BASE,"drop":["other"],"add":[`+segment("compacted", "4")+`]}`))
		testkit.Check(compactErr)
		testkit.KnownBug(t, "in a table with no ranges, any guarded compaction refuses an import that replaces a segment", strings.Contains(fmt.Sprint(err), "was rebuilt"))
	})
}

func TestASecondCommitIsRefusedThoughItMergesShards(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStore(t, change(putGrowing("g", "g#0"), putGrowing("h", "h#0")), change(drop("t", "h"), putSealed("h-0"), putGrowing("next", "h#100")))
		err := change(putSealed("h"), putSealed("g"), putGrowing("merged", "merged#0"))(s, "a")
		testkit.KnownBug(t, "a second commit by puts passes if it also merges shards", err == nil)
	})
}
