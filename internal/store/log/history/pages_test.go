package history_test

import (
	"maps"
	"slices"
	"testing"

	"github.com/google/go-cmp/cmp"
	"pgregory.net/rapid"

	"github.com/tidemark/tidemark/internal/store/log/history"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

func TestPagesAreSmallAndTogetherHaveTheWholePastInOrder(t *testing.T) {
	const most = 3
	history.Shrink(t, most)
	rapid.Check(t, func(t *rapid.T) {
		h, _ := randomHistory(t)
		entries, _ := h.All()
		entries = entries[rapid.IntRange(0, len(entries)).Draw(t, "from"):]
		var order []history.Ref
		got := map[history.Ref]*placement.Segment{}
		for page, err := range history.Pages(entries) {
			if err != nil || len(page.Segments) >= most {
				t.Fatalf("got %+v, %v", page, err)
			}
			order = append(order, slices.SortedFunc(maps.Keys(page.Segments), history.Ref.Compare)...)
			maps.Copy(got, page.Segments)
		}
		diff := cmp.Diff(testkit.Must(history.Before(entries)).Segments, got)
		if diff != "" || len(order) != len(got) || !slices.IsSortedFunc(order, history.Ref.Compare) {
			t.Fatalf("in order %v (-want +got):\n%s", order, diff)
		}
	})
}

func TestUndoingEntriesInPagesGivesEveryEarlierSnapshot(t *testing.T) {
	history.Shrink(t, 2)
	TestUndoingEntriesGivesEveryEarlierSnapshot(t)
	history.Shrink(t, 5)
	TestUndoingEntriesGivesEveryEarlierSnapshot(t)
}
