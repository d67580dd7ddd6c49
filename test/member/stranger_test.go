package member_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/store/backup"
)

func TestBackupAndMemberCommandsPassOverAnotherStoresMember(t *testing.T) {
	s := newScene(t, clustertest.Options{})
	stranger := clustertest.Start(t, clustertest.Options{Stores: 1}).Node("store:0").URL
	stores, path := stranger+","+urls(s.members[1:]), filepath.Join(t.TempDir(), "backup")
	_, err := s.tidemark("backup", path, "--stores", stores)
	s.must(err)
	s.fails("check --stores", "backup", path, "--stores", stranger)
	file, err := os.Open(path)
	s.must(err)
	defer file.Close()
	if b, err := backup.Read(file); err != nil || b.Identity != s.Identity() {
		t.Errorf("the backup is of store %q: %v", b.Identity, err)
	}
	if list, err := s.tidemark("member", "list", "--stores", stores); err != nil || strings.Contains(list, stranger) {
		t.Errorf("the members are %s%v", list, err)
	}
	s.fails(stranger+" leads to store", "member", "remove", "store-1", "--stores", stores)
}
