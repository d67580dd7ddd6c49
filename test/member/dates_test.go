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
)

// restoreAhead restores one member by a date that is wrong, lets the others commit a change, and starts them all after
// a reboot. The date is given once they have stopped. It reports whether the change is still there.
func (s *scene) restoreAhead(date func() time.Time) (kept bool) {
	file, restored, others := s.backup(), s.members[0], s.members[1:]
	kill(s.members...)
	s.newEpoch("restore", file, "--dir", restored.Dir, "--overrule")
	s.start(others...)
	later := s.add(others...)
	kill(others...)

	path := filepath.Join(restored.Dir, "restored")
	stamp, err := os.ReadFile(path)
	s.must(err)
	right, ahead := strings.Fields(string(stamp))[2], fmt.Sprintf("%020d", date().UnixMilli())
	s.must(os.WriteFile(path, []byte(strings.Replace(string(stamp), right, ahead, 1)), 0o600))
	s.reboots(restored, "restored")

	s.start(restored)
	s.givesReason(restored, "members must be up")
	s.start(others...)
	last := s.add(others...)
	listed := s.listed(others[0], table)
	if !slices.Contains(listed, last) {
		s.t.Fatalf("the store lists %v, without %s", listed, last)
	}
	return slices.Contains(listed, later)
}

func TestAnOverruledRestoreOnAWrongDateKeepsLaterChanges(t *testing.T) {
	s := newScene(t, clustertest.Options{Stores: 5})
	if !s.restoreAhead(func() time.Time { return time.Now().AddDate(0, 0, 1) }) {
		t.Error("the restore undid a change that was acknowledged after it")
	}
	s.givesReason(s.members[0], "the restore is not applied")
}
