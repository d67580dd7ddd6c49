package member_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestAnOverruledRestoreOnAWrongDateKeepsLaterChanges(t *testing.T) {
	s := newScene(t, clustertest.Options{Stores: 5})
	file, restored, others := s.backup(), s.members[0], s.members[1:]
	kill(s.members...)
	s.newEpoch("restore", file, "--dir", restored.Dir, "--overrule")
	s.start(others...)
	later := s.add(others...)
	kill(others...)

	// The restored member's machine was a day ahead, and has rebooted since.
	path := filepath.Join(restored.Dir, "restored")
	stamp, err := os.ReadFile(path)
	s.must(err)
	date, ahead := strings.Fields(string(stamp))[2], fmt.Sprintf("%020d", time.Now().AddDate(0, 0, 1).UnixMilli())
	s.must(os.WriteFile(path, []byte(strings.Replace(string(stamp), date, ahead, 1)), 0o600))
	s.reboots(restored, "restored")

	s.start(restored)
	s.givesReason(restored, "must be up to start the restored store")
	s.start(others...)
	last := s.add(others...)
	listed := s.listed(others[0], table)
	if !slices.Contains(listed, last) {
		t.Fatalf("the store lists %v, without %s", listed, last)
	}
	testkit.KnownBug(t, "after a reboot, an overruled restore whose date was ahead undoes a change that was acknowledged after it", !slices.Contains(listed, later))
}
