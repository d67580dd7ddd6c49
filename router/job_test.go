package router

import (
	"testing"

	"github.com/tidemark/tidemark/scatter"
)

func TestAReusedJobHasNoCreditFromItsLastQuery(t *testing.T) {
	j := &job{run: run{scatter: scatter.NewRun[int](nil)}}
	j.unreserve(1 << 20)
	if j.reset(); j.needs != 0 {
		t.Errorf("it needs %d bytes", j.needs)
	}
}
