package member_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

func TestRepeatedRestoreKeepsWhatTheFirstTookFromARouter(t *testing.T) {
	s := newScene(t, clustertest.Options{})
	first, routers := s.members[0], s.Nodes(cluster.Router)
	restore := []string{"restore", s.backup(), "--dir", first.Dir, "--name", first.Name, "--routers", urls(routers)}
	s.add()
	s.must(s.WaitVersion(s.patient(), s.latest))
	s.wipe(s.members...)
	s.newEpoch(restore...)
	s.wipe(routers...)
	if report := s.newEpoch(append(restore, "--dry-run", "--no-roll-forward")...); report.Using >= s.latest {
		t.Errorf("told not to roll forward, it would use version %d", report.Using)
	}
	for range 2 {
		if report := s.newEpoch(restore...); report.Using < s.latest {
			t.Fatalf("after version %d, the report is %+v", s.latest, report)
		}
	}
	s.start(s.All()...)
	s.add()
	s.hasEverything()
}

func TestRepeatedRestoreCanChooseAnEarlierBackup(t *testing.T) {
	s := newScene(t, clustertest.Options{})
	first, earlier := s.members[0], s.backup()
	s.add()
	later := s.backup()
	kill(s.All()...)
	s.newEpoch("restore", later, "--dir", first.Dir)
	if report := s.newEpoch("restore", earlier, "--dir", first.Dir); report.Using >= s.latest {
		t.Errorf("it kept version %d of the other backup", report.Using)
	}
}

// electBeforeLoading recovers a member, and has it and another elect a leader and stop before the seed is in their log.
func (s *scene) electBeforeLoading() (recovered, other *cluster.Node) {
	recovered, other = s.members[0], s.members[1]
	s.hasEverything()
	kill(s.members...)
	s.wipe(s.members[2])
	s.recoverAlone(recovered, founders(other))
	seed := filepath.Join(recovered.Dir, "seed")
	s.must(os.Rename(seed, seed+".hidden"))
	s.start(recovered, other)
	s.givesReason(recovered, seed)
	s.givesReason(other, "has not yet loaded its backup")
	kill(recovered, other)
	s.must(os.Rename(seed+".hidden", seed))
	s.wipe(s.Nodes(cluster.Router)...)
	return recovered, other
}

func TestRecoveryCanBeRepeatedAfterAnElectionThatLoadedNothing(t *testing.T) {
	s := newScene(t, clustertest.Options{})
	recovered, other := s.electBeforeLoading()
	s.wipe(other)
	s.recoverAlone(recovered)
	s.recoverAlone(recovered)
	s.start(s.All()...)
	s.add()
	s.hasEverything()
}

func TestMemberThatFollowedARecoveryWhichLoadedNothingSaysHowToRecoverIt(t *testing.T) {
	s := newScene(t, clustertest.Options{})
	recovered, other := s.electBeforeLoading()
	s.wipe(recovered)
	log := filepath.Join(other.Dir, "etcd")
	s.fails("rename "+log, "recover", "--dir", other.Dir)
	s.must(os.Rename(log, log+".unused"))
	s.recoverAlone(other)
	s.start(s.All()...)
	s.add()
	s.hasEverything()
}
