package moved_test

import (
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/tidemark/tidemark/internal/netx/httpx"
	"github.com/tidemark/tidemark/internal/netx/moved"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestAFollowingClientCanGiveEachRequestANewConnection(t *testing.T) {
	member := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		testkit.Must(io.WriteString(w, r.RemoteAddr))
	}))
	defer member.Close()
	from := func(c *http.Client) string {
		resp := testkit.Must(c.Get(member.URL))
		defer resp.Body.Close()
		return string(testkit.Must(io.ReadAll(resp.Body)))
	}
	direct := httpx.DialInTurn(&http.Client{Transport: new(http.Transport)})
	defer direct.CloseIdleConnections()
	pooled := moved.FollowOnceLinked(t.Context(), direct, "store", []string{member.URL}, slog.New(slog.DiscardHandler))
	idle := from(pooled)
	if from(&http.Client{Transport: httpx.Unpooled(pooled.Transport)}) == idle {
		t.Error("the request took the idle connection")
	}
}
