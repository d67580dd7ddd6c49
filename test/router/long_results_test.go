package router_test

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

func TestAReplyThatDoesNotAddUpFailsHoweverItIsDelivered(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, oneRouter)
	var size atomic.Int64
	declare(t, c, "skipping", func(version uint64, ids []uint64, reply *scriptedReply) {
		holdsAll(version, ids[1:], reply)
		reply.Body = []byte(`"` + strings.Repeat("x", int(size.Load())) + `"`)
	})
	add(t, c, segments("s", 2, "skipping"))
	for _, bytes := range []int64{0, 100 << 10, 2 << 20} { // in one frame, in parts, and parked
		size.Store(bytes)
		ask(t, c, withPayload(`1`)).refused(t, http.StatusServiceUnavailable, "incomplete")
	}
}
