package router_test

import (
	"io"
	"testing"

	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

func TestAStreamFindsAServerThatHasComeBackAtAnotherAddress(t *testing.T) {
	t.Parallel()
	const n = 100 // MiB, which is more than a stream asks for ahead of its client
	c := clustertest.Start(t, oneRouter)
	rows := paddedRows("a", each(1<<20))
	before := declare(t, c, "a", rows)
	add(t, c, segments("s", n, "a"))
	var after *scripted
	seen := rowCount{}
	answer, err := c.Router(0).Stream(t.Context(), streamedQuery, func(result io.Reader) error {
		if after == nil {
			after = declare(t, c, "a", rows)
			before.stop()
		}
		return seen.read(result, each(1<<20))
	})
	result{answer, err}.counts(t, n)
	if seen.wantEachOnce(t, n); after.asked.Load() == 0 {
		t.Error("nothing was asked at the new address")
	}
}
