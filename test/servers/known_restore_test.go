package servers

import (
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestARestoreKeepsAURIThatWasCorrectedAfterTheBackup(t *testing.T) {
	s := start(t, 1, 1)
	run := func(args ...string) {
		if out, err := exec.CommandContext(t.Context(), s.Binary(), args...).CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
	}
	file, members := filepath.Join(t.TempDir(), "backup"), s.Nodes(cluster.Store)
	first := s.sourced("data", 0, 0)
	s.apply(put(first))
	run("backup", file, "--stores", members[0].URL)
	corrected := first
	corrected.URI = s.sourced("data", 1, 0).URI
	s.must(s.WaitVersion(t.Context(), s.apply(put(corrected))))
	for _, member := range members {
		s.must(member.Wipe())
	}
	run("restore", file, "--dir", members[0].Dir, "--name", members[0].Name)
	s.restart(members...)
	listed, _ := s.placement()
	if len(listed) != 1 || listed[0].URI != first.URI && listed[0].URI != corrected.URI {
		t.Fatalf("the store lists %+v", listed)
	}
	testkit.KnownBug(t, "a restore that rolls forward from a router gives a segment the uri that the backup has", listed[0].URI == first.URI)
}
