package ingest

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/testkit"
)

// A restore that rolls forward from a router has a growing segment's name, which has its partition and offset, but no uri.
func TestATableGoesOnFromAGrowingSegmentThatHasLostItsURI(t *testing.T) {
	r := newReadRig(t)
	member := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set(client.VersionHeader, "1")
		fmt.Fprintln(w, `{"table":"t","segment":"0-from-2-0123456789ab","growing":true}`)
	}))
	defer member.Close()
	r.table.version, r.table.segments = 1, 1
	testkit.Check(r.table.list(r.ctx, &client.Store{URLs: []string{member.URL}}, r.Table))
	testkit.KnownBug(t, "a topic's table is stuck for good once a restore has lost a growing segment's uri", r.propose(r.ctx) != nil)
}
