package copies

import (
	"net/http"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

func TestNoFormOfDrainPassesAServerThatMayKeepAnExternalSegmentsLastCopy(t *testing.T) {
	s := start(t, clustertest.Options{Stores: 1, Servers: 2})
	s.apply(`{"op":"server","server":"ext","state":"up"}`, addS)
	s.change(http.StatusOK, true, `{"op":"put","table":"t","segment":"s","rows":5,"offline":["ext"]}`)
	s.apply(`{"op":"replica","table":"t","segment":"s","server":"ext","state":"online"}`)
	refused := func(when string) {
		t.Helper()
		if out, err := s.command("drain", a); err == nil || !strings.Contains(out, `"s" in table "t"`) {
			t.Errorf("drain, %s: %v: %s", when, err, out)
		}
	}

	s.Node(a).Pause()
	refused("while the server is paused")
	s.Node(a).Resume()
	s.must(s.Node(a).WaitReady(t.Context()))
	s.must(s.Node(a).Terminate(t.Context()))
	refused("once it has stopped")
	s.must(s.Node(a).Start())
	s.must(s.Node(a).WaitReady(t.Context()))

	s.change(http.StatusConflict, false, `{"server":"A","op":"drain"}`)
	s.change(http.StatusOK, false, `{"op":"drain","server":"B"}`) // It says that it has no copy.
	s.change(http.StatusOK, true, `{"op":"drain","server":"A"}`)
}
