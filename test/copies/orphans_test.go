package copies

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

// withOrphan returns a scene whose one server keeps a segment that no table lists.
func withOrphan(t *testing.T) *scene {
	s := start(t, clustertest.Options{Stores: 1, Servers: 1})
	s.apply(addS)
	s.must(s.Node(a).Terminate(t.Context()))
	s.apply(`{"op":"drop","table":"t","segment":"s"}`)
	// Without its record, the server takes the store for one that was restored from before the segment.
	s.must(os.Remove(filepath.Join(s.Node(a).Dir, "holder.json")))
	s.must(s.Node(a).Start())
	s.must(s.Node(a).WaitReady(t.Context()))
	s.must(is(s.afterUnloading(a), "[s]"))
	return s
}

func TestAServerIsNotDrainedWhileItKeepsAnOrphanThatNoTableLists(t *testing.T) {
	s := withOrphan(t)
	if out, err := s.command("drain", a); err == nil || !strings.Contains(out, `orphan that no table lists, segment "s"`) {
		t.Fatalf("drain: %v: %s", err, out)
	}
	released, err := client.ReleaseOrphans(t.Context(), s.HTTP(), s.Node(a).URL)
	s.must(err)
	s.must(is(released, "1"))
	s.says("drain "+a, "is draining")
}
