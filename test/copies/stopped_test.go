package copies

import (
	"net/http"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestAServerThatKeepsAnExternalSegmentsLastCopyIsNotRetired(t *testing.T) {
	s := start(t, clustertest.Options{Stores: 1, Servers: 1})
	s.apply(`{"op":"server","server":"ext","state":"up"}`, addS)
	s.change(http.StatusOK, true, `{"op":"put","table":"t","segment":"s","rows":5,"offline":["ext"]}`)
	s.apply(`{"op":"replica","table":"t","segment":"s","server":"ext","state":"online"}`)
	s.must(is(s.afterUnloading(a), "[s]"))
	s.must(s.Node(a).Terminate(t.Context()))
	out, err := s.command("retire", a)
	if err != nil && !strings.Contains(out, "last copy") {
		t.Fatalf("retire: %v: %s", err, out)
	}
	testkit.KnownBug(t, "a server is retired without force, though it keeps the last real copy of a segment that was forced onto external servers", err == nil)
}

func TestAStoppedServerThatKeepsAnOrphanIsNotDrained(t *testing.T) {
	s := withOrphan(t)
	s.must(s.Node(a).Terminate(t.Context()))
	out, err := s.command("drain", a)
	if err != nil && !strings.Contains(out, "orphan") {
		t.Fatalf("drain: %v: %s", err, out)
	}
	testkit.KnownBug(t, "a stopped server is drained without force, though it keeps a segment that a restored store has forgotten", err == nil)
}
