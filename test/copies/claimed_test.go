package copies

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

// The listing cannot tell this segment from one that never had a copy.
func TestADrainFindsTheLastCopyOfAnExternalSegmentInAnyState(t *testing.T) {
	s := start(t, clustertest.Options{Stores: 1, Servers: 1})
	s.apply(`{"op":"server","server":"ext","state":"up"}`, addS)
	s.change(http.StatusOK, true, `{"op":"put","table":"t","segment":"s","rows":5,"offline":["ext"]}`)
	s.apply(`{"op":"replica","table":"t","segment":"s","server":"ext","state":"online"}`)
	refused := func() {
		t.Helper()
		if out, err := s.command("drain", a); err == nil || !strings.Contains(out, `last copy of segment "s"`) {
			t.Fatalf("drain: %v: %s", err, out)
		}
	}
	refused()

	// Without its record, the server takes the store for restored, and the copy for an orphan.
	s.must(s.Node(a).Terminate(t.Context()))
	s.must(os.Remove(filepath.Join(s.Node(a).Dir, "holder.json")))
	s.must(s.Node(a).Start())
	s.must(s.Node(a).WaitReady(t.Context()))
	refused()
}
