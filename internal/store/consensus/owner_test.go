package consensus_test

import (
	"errors"
	"os"
	"syscall"
	"testing"

	"github.com/tidemark/tidemark/internal/store/consensus"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestRootLeavesTheLockFileOfARefusedCommandToTheFoldersOwner(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can give a file away")
	}
	const owner = 4321
	dir := t.TempDir()
	testkit.Check(errors.Join(os.Chown(dir, owner, owner), os.WriteFile(dir+"/unrelated", nil, 0o600)))
	if _, err := consensus.OpenOffline(dir, "", ""); !errors.Is(err, consensus.ErrUnused) {
		t.Fatal(err)
	}
	for name, want := range map[string]uint32{"member.lock": owner, "unrelated": 0} {
		if got := testkit.Must(os.Stat(dir + "/" + name)).Sys().(*syscall.Stat_t).Uid; got != want {
			t.Errorf("%s belongs to user %d, want %d", name, got, want)
		}
	}
}
