package member_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/store/backup"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestBackupNamesTheRoutersThatOnlyOtherMembersKnow(t *testing.T) {
	s := newScene(t, clustertest.Options{})
	s.hasEverything()
	fresh, routers := s.members[0], s.Nodes(cluster.Router)
	for _, router := range routers {
		router.Pause() // Or it would dial the member again.
	}
	s.wipe(fresh)
	s.start(fresh)
	s.must(fresh.WaitReady(s.patient()))
	path := filepath.Join(t.TempDir(), "backup")
	clustertest.Eventually(t, clustertest.Patience, func() error {
		_, err := s.tidemark("backup", path, "--stores", fresh.URL)
		return err
	})
	file := testkit.Must(os.Open(path))
	defer file.Close()
	if b := testkit.Must(backup.Read(file)); len(b.Routers) != len(routers) {
		t.Errorf("the backup names the routers %v", b.Routers)
	}
}
