package front_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/query/front"
)

func TestALastReplyArrivesWholeThoughTheClientHasSentMore(t *testing.T) {
	answer := strings.Repeat("x", 8<<20)
	long := func(_ *front.Worker, x *front.Exchange, _ []byte) { x.Reply(http.StatusOK, []byte(answer)) }
	plainAndTLS(t, long, func(r *rig) {
		c := r.dial()
		c.send(post("first"))
		c.expect(http.StatusOK, answer)
		r.front.Drain()
		c.send(post("last"))
		_, err := c.in.Peek(1) // The reply has begun, so nothing more is read as a request.
		r.must(err)
		c.send(post("unread"))
		c.expect(http.StatusOK, answer)
	})
}
