package member_test

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestAnExportFromBeforeARestorePrunesNothingThatARouterBroughtBack(t *testing.T) {
	s := newScene(t, clustertest.Options{})
	backup, export, first := s.backup(), filepath.Join(t.TempDir(), "export.jsonl"), s.members[0]
	testkit.Must(s.tidemark("export", "--out", export, "--stores", urls(s.members)))
	s.add()
	s.hasEverything()
	s.wipe(s.members...)
	s.newEpoch("restore", backup, "--dir", first.Dir, "--name", first.Name, "--routers", s.Node("router:0").URL)
	s.start(s.All()...)
	s.hasEverything()
	if _, err := s.tidemark("import", export, "--prune", "--stores", urls(s.members)); !strings.Contains(fmt.Sprint(err), "older than the log") {
		t.Errorf("the import gave %v", err)
	}
	s.hasEverything()
}
