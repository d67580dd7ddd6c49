package router

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/query/choice"
	"github.com/tidemark/tidemark/internal/query/fair"
)

func TestOnlyTheFirstOfABurstAndTheLargestBeginToMergeEarly(t *testing.T) {
	const memory, each = 64 << 20, 3 << 20
	r := behindSince(time.Time{}, memory)
	for i, want := range []bool{true, true, true, false, false} {
		j := r.newJob()
		j.flow, j.unmergedBytes = fair.FlowOf("t", 0, choice.Normal), each
		if !j.reserve(each) || j.mayBeginEarly() != want {
			t.Errorf("query %d: want %v", i, want)
		}
		if j.fetchedBytes = memory/8 - each; !j.mayBeginEarly() {
			t.Errorf("query %d must hold over an eighth of the memory", i)
		}
	}
}
