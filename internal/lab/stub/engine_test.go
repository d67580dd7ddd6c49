package stub

import (
	"slices"
	"testing"

	"github.com/tidemark/tidemark/dataserver"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestAStubWithoutTheRestOfAPartitionAnswersForNoneOfIt(t *testing.T) {
	s := open(t.TempDir())
	defer s.shelf.close()
	all, _ := segments(1, 3)
	testkit.Check(s.shelf.Load(t.Context(), all))
	for _, missing := range [][]uint64{nil, {1}} {
		call := &dataserver.Call{Request: dataserver.Request{IDs: []uint64{1}, Needs: []uint64{2, 3}}}
		testkit.Check(s.answerWhole(call, readPayload(nil)))
		if got := &call.Result; !slices.Equal(got.Missing(), missing) || int(got.Sums().Segments) != 1-len(missing) {
			t.Errorf("it covers %d and lacks %v, want %v lacked", got.Sums().Segments, got.Missing(), missing)
		}
		testkit.Check(s.shelf.Unload([]uint64{3}))
	}
}
