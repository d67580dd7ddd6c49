package copies

import (
	"net/http"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

func TestAServerThatKeepsAnExternalSegmentsLastCopyIsNotRetired(t *testing.T) {
	s := start(t, clustertest.Options{Stores: 1, Servers: 1})
	s.apply(`{"op":"server","server":"ext","state":"up"}`, addS)
	s.change(http.StatusOK, true, `{"op":"put","table":"t","segment":"s","rows":5,"offline":["ext"]}`)
	s.apply(`{"op":"replica","table":"t","segment":"s","server":"ext","state":"online"}`)
	s.must(is(s.afterUnloading(a), "[s]"))
	s.must(s.Node(a).Terminate(t.Context()))
	if out, err := s.command("retire", a); err == nil || !strings.Contains(out, "last copy") {
		t.Fatalf("retire: %v: %s", err, out)
	}
}

func TestAStoppedServerThatKeepsAnOrphanIsNotDrained(t *testing.T) {
	s := withOrphan(t)
	s.must(s.Node(a).Terminate(t.Context()))
	for _, command := range []string{"drain", "retire"} {
		if out, err := s.command(command, a); err == nil || !strings.Contains(out, "keeps an orphan") {
			t.Fatalf("%s: %v: %s", command, err, out)
		}
	}
}
