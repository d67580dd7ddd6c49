package copies

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

func TestADrainFindsTheLastCopyOfAnExternalSegmentOnAVolumeThatIsAway(t *testing.T) {
	s := start(t, clustertest.Options{Stores: 1, Servers: 1})
	s.apply(`{"op":"server","server":"ext","state":"up"}`, addS)
	s.change(http.StatusOK, true, `{"op":"put","table":"t","segment":"s","rows":5,"offline":["ext"]}`)
	s.apply(`{"op":"replica","table":"t","segment":"s","server":"ext","state":"online"}`)
	if out, err := s.command("drain", a); err == nil || !strings.Contains(out, `last copy of segment "s"`) {
		t.Fatalf("with its volume, drain: %v: %s", err, out)
	}

	s.must(s.Node(a).Terminate(t.Context()))
	s.must(os.WriteFile(filepath.Join(s.Node(a).Dir, "replicas.log"), []byte("tidemark-stub/3\n"), 0o600)) // A stub with no data.
	s.must(s.Node(a).Start())
	s.must(s.Node(a).WaitReady(t.Context()))
	clustertest.Settle(t, s.Cluster)
	if out, err := s.command("drain", a); err == nil || !strings.Contains(out, "last copy") {
		t.Fatalf("without its volume, drain: %v: %s", err, out)
	}

	s.must(s.Node(a).Terminate(t.Context()))
	if out, err := s.command("retire", a); err == nil || !strings.Contains(out, "last copy") {
		t.Fatalf("retire: %v: %s", err, out)
	}
}
