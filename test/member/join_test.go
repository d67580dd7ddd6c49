package member_test

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

// discardAdvice returns the flag that a refusal says to add.
func discardAdvice(refusal string) []string {
	return strings.Fields(regexp.MustCompile(`--discard \d+`).FindString(refusal))
}

// No date or boot is written anywhere, so none can be wrong.
func TestAnOverruledRestoreWhoseWrongDateHasPassedKeepsLaterChanges(t *testing.T) {
	s := newScene(t, clustertest.Options{Stores: 5})
	file, restored, others := s.backup(), s.members[0], s.members[1:]
	kill(s.members...)
	report := s.newEpoch("restore", file, "--dir", restored.Dir, "--overrule")
	join := []string{"restore", fmt.Sprint("--join=", report.Epoch), "--dir", others[0].Dir}
	_, refusal := s.tidemark(join...)
	s.start(others...)
	s.add(others[0])
	kill(others...)

	s.start(restored)
	s.givesReason(restored, "members must be up")
	s.start(others...)
	s.add(others[0])
	if got := s.listed(others[0], table); len(got) != len(s.segments) {
		t.Fatalf("the store lists %v, want %v", got, s.segments)
	}
	s.refuses("the restore is not applied", restored)

	// Nor does the operator's word from before those changes give them up.
	others[0].Kill()
	s.fails("To join, add --discard", append(join, discardAdvice(refusal.Error())...)...)
}

func TestARestoreWaitsForTheOperatorsWordOnEachLog(t *testing.T) {
	s := newScene(t, clustertest.Options{})
	file, restored, joined, last := s.backup(), s.members[0], s.members[1], s.members[2]
	s.hasEverything()
	kill(s.members...)
	epoch := s.newEpoch("restore", file, "--dir", restored.Dir).Epoch
	s.must(s.Join(s.patient(), epoch, joined))
	s.start(s.members...)
	s.refuses(fmt.Sprintf("stop %s and run `tidemark restore --join %d`", last.Name, epoch), last, joined, restored)

	// An epoch that was mistyped draws nobody after it, and can be put right.
	last.Kill()
	s.must(s.Join(s.patient(), epoch+1, last))
	s.start(last)
	s.givesReason(last, "printed another epoch")
	s.givesReason(restored, "must be up")
	last.Kill()
	s.must(s.Join(s.patient(), epoch, last))
	s.start(last)
	s.add()
	s.hasEverything()
}

func TestALongerLogThatReturnsAfterARecoveryIsKeptAside(t *testing.T) {
	s := newScene(t, clustertest.Options{})
	ahead, behind := s.leaveUnequal()
	onlyAhead := s.latest
	s.wipe(s.Nodes(cluster.Router)...)
	s.newEpoch("recover", "--dir", behind.Dir, "--overrule", "--no-roll-forward", founders(s.membersBut(ahead)...))
	s.start(s.membersBut(ahead)...)
	s.add(behind)
	s.start(ahead)
	if last := s.add(ahead); !slices.Contains(s.listed(ahead, table), last) {
		t.Fatalf("the member that returned lacks %s", last)
	}

	kill(s.members...)
	log := filepath.Join(ahead.Dir, "etcd")
	s.must(os.Rename(log, log+".recovered"))
	s.must(os.Rename(log+".set-aside", log))
	if report := s.recoverAlone(ahead, "--dry-run"); report.From < onlyAhead || report.From >= s.latest {
		t.Errorf("the log that was set aside ends at version %d, and it had %d", report.From, onlyAhead)
	}
}
