package servers

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestARestoreWithNoTrailBringsBackNoURIThatAWriterReplaced(t *testing.T) {
	s := start(t, 1, 2, segment(1, 1))
	file, members := filepath.Join(t.TempDir(), "backup"), s.Nodes(cluster.Store)
	s.mustRun("backup", file, "--stores", members[0].URL)
	loaded := s.sourced("late", 0, 0)
	s.apply(put(loaded))
	moved := loaded
	moved.URI += ".moved"
	s.must(s.WaitVersion(t.Context(), s.apply(put(moved))))
	s.must(clustertest.LoseTrails(t.Context(), s.Cluster))
	for _, member := range members {
		s.must(member.Wipe())
	}
	s.server(0).Kill()
	s.mustRun("restore", file, "--dir", members[0].Dir, "--name", members[0].Name)
	s.restart(append(members, s.server(0))...)
	var uri string
	s.eventually(func() error {
		listed, _ := s.placement()
		if uri = listed[0].URI; listed[0].Content != loaded.Content {
			return errors.New("the server has yet to give the source back")
		}
		return nil
	})
	testkit.KnownBug(t, "after a restore from routers with no trail of the change, a segment gets the uri that its server loaded from, though a writer had replaced it", uri == loaded.URI)
}
