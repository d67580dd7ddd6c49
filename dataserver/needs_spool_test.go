package dataserver

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/testkit"
)

// emptied has every id until it is told otherwise.
type emptied struct {
	client.Storage
	gone bool
}

func (e *emptied) Lookup(uint64) (client.SegmentInfo, bool) { return client.SegmentInfo{}, !e.gone }

func TestAResultThatIsDroppedForALostPartitionLeavesTheSpool(t *testing.T) {
	s := &spool{dir: t.TempDir()}
	synctest.Test(t, func(t *testing.T) {
		storage := new(emptied)
		b := &blocking{storage: storage, query: func(_ context.Context, result *Result, _ *Request) error {
			storage.gone = true
			result.file = testkit.Must(s.create())
			return result.file.add([]byte("rows"))
		}}
		testkit.Must(b.answerWhole(t.Context(), Request{IDs: []uint64{1}, Needs: []uint64{2}}, contents{}))
		synctest.Wait()
		if used := s.used.Load(); used != 0 {
			t.Errorf("%d bytes still count", used)
		}
	})
}
