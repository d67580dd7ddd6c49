package consensus_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/store/consensus"
	"github.com/tidemark/tidemark/internal/store/consensus/membertest"
	"github.com/tidemark/tidemark/internal/store/log/changelog"
	"github.com/tidemark/tidemark/internal/testkit"
)

// oldDiskScene leaves store-1 with a disk from before a write that only it and
// the rest of a bare quorum, store-0 first among them, acknowledged. All are stopped.
func oldDiskScene(t *testing.T, size int) (s *store, holders, others []int) {
	s = newStore(t, size)
	s.write(0)
	s.stop(1)
	rewind := s.copyDisk(1)
	s.start(1)
	s.ready(1)
	holders, others = s.all()[:size/2+1], s.all()[size/2+1:]
	s.stop(others...)
	s.write(0)
	s.stop(holders...)
	rewind()
	return s, holders, others
}

func TestOldDiskCannotOutvoteAnAcknowledgedWrite(t *testing.T) {
	for _, size := range []int{3, 5} {
		t.Run(fmt.Sprint(size, " members"), func(t *testing.T) {
			t.Parallel()
			s, _, others := oldDiskScene(t, size)
			forgetful := append([]int{1}, others...) // A quorum, none of which has the write.
			s.start(forgetful...)
			s.refuses(forgetful...)
			if why := s.members[1].Waiting(); !strings.Contains(why, "store-0") || !strings.Contains(why, "tidemark recover") {
				t.Errorf("the reason names neither who is missing nor the way out: %s", why)
			}
			s.start(0) // With five, store-2 stays away.
			s.hasEverything(append(forgetful, 0)...)
		})
	}
}

func TestMemberReturnsToALiveQuorumWithNoOperator(t *testing.T) {
	damages := map[string]func(s *store, i int, rewind func()){
		"intact": func(*store, int, func()) {},
		"empty":  func(s *store, i int, _ func()) { s.wipe(i) },
		"old":    func(_ *store, _ int, rewind func()) { rewind() },
		"corrupt": func(s *store, i int, _ func()) {
			wal := testkit.Must(filepath.Glob(s.configs[i].Dir + "/etcd/member/wal/*.wal"))[0]
			f := testkit.Must(os.OpenFile(wal, os.O_WRONLY, 0))
			testkit.Must(f.WriteAt([]byte("bit rot"), 300))
			testkit.Check(f.Close())
		},
	}
	for name, damage := range damages {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newStore(t, 3)
			i := (s.leader(s.all()...) + 1) % 3
			s.stop(i)
			rewind := s.copyDisk(i)
			s.start(i)
			for range 5 {
				s.write(i)
			}
			s.stop(i)
			damage(s, i, rewind)
			s.start(i)
			s.ready(i)
			// It is a full voter again: the store outlives one of the others.
			s.stop((i + 1) % 3)
			s.write(i)
			s.hasEverything(i, (i+2)%3)
		})
	}
}

func TestARefilledMemberThatHasAnsweredCountsInAComparison(t *testing.T) {
	t.Parallel()
	s := newStore(t, 3)
	s.write(0)
	s.stop(2)
	s.wipe(2)
	s.start(2)
	s.hasEverything(2) // It may answer before it says that it is ready.
	s.stop(2, 1, 0)
	s.wipe(0)
	s.start(s.all()...)
	s.hasEverything(s.all()...)
}

func TestWholeStoreRestartsWithOneDiskWiped(t *testing.T) {
	t.Parallel()
	s, _, _ := oldDiskScene(t, 3)
	s.wipe(1)
	s.start(s.all()...)
	s.hasEverything(s.all()...)
}

func TestRunningMemberLetsTwoRestartedOnesBackIn(t *testing.T) {
	t.Parallel()
	s := newStore(t, 3)
	s.write(0)
	s.stop(1, 2)
	s.start(1, 2)
	s.write(1)
	s.hasEverything(s.all()...)
}

func TestFullStoreLetsMembersBackInAndResumesWithAHigherQuota(t *testing.T) {
	t.Parallel()
	s := newStore(t, 3, func(cfg *consensus.Config) { cfg.QuotaBytes = 1 << 20 })
	s.overfill(func(i int) string { return fmt.Sprint("filler-", i) })
	for i := range s.configs {
		s.stop(i)
		s.configs[i].QuotaBytes = 0
		s.start(i)
		s.ready(i)
	}
	s.write(0)
}

func TestTwoLostDisksOfThreeAreRefused(t *testing.T) {
	t.Parallel()
	s := newStore(t, 3)
	s.stop(s.all()...)
	s.wipe(0)
	s.wipe(1)
	s.start(s.all()...)
	s.refuses(s.all()...)
}

func TestEmptyFoldersNeverFoundAStoreByThemselves(t *testing.T) {
	t.Parallel()
	s := newStore(t, 3)
	s.stop(s.all()...)
	for i := range 3 {
		s.wipe(i)
	}
	s.start(s.all()...)
	s.refuses(s.all()...)
	if why := s.members[0].Waiting(); !strings.Contains(why, "tidemark restore") {
		t.Errorf("the reason does not name the way out: %s", why)
	}
}

func TestRestoreGrowsAStoreFromThreeMembersToFive(t *testing.T) {
	t.Parallel()
	before := newStore(t, 3)
	before.stop(before.all()...)
	s := unstarted(t, 5)
	for i := range s.configs {
		if s.wipe(i); i < 3 {
			s.configs[i].Dir = before.configs[i].Dir
		}
	}
	s.seed(0)
	s.join(1, 2)
	s.start(s.all()...)
	s.ready(s.all()...)
	s.stop(0, 1)
	s.write(4)
	if epoch := testkit.Must(changelog.Open(s.members[4].Client(), membertest.Identity).Epoch(t.Context())); epoch != 1000 {
		t.Errorf("the store is in epoch %d", epoch)
	}
}

func TestRecoveryRunAgainSaysWhereTheLastDisksDataIs(t *testing.T) {
	t.Parallel()
	s := newStore(t, 1)
	s.stop(0)
	dir := s.configs[0].Dir
	salvage := func() error {
		folder := testkit.Must(consensus.OpenOffline(dir, "", ""))
		defer folder.Close()
		return folder.Salvage(t.Context(), func(log *changelog.Log) error {
			_, err := log.Epoch(t.Context())
			return err
		})
	}
	before := testkit.Must(os.ReadFile(dir + "/member.json"))
	folder := testkit.Must(consensus.OpenOffline(dir, "", ""))
	testkit.Check(errors.Join(folder.Seed(1000, 1, strings.NewReader("placement")), folder.Close()))
	if err := salvage(); err != nil {
		t.Errorf("after a whole recovery: %v", err)
	}
	testkit.Check(os.WriteFile(dir+"/member.json", before, 0o600)) // As if killed before its last write.
	if err := salvage(); err == nil || !strings.Contains(err.Error(), "etcd.set-aside to etcd") {
		t.Errorf("after an interrupted one: %v", err)
	}
	testkit.Check(os.Rename(dir+"/etcd.set-aside", dir+"/etcd"))
	testkit.Check(salvage())
}

func TestQuotaAlarmOfADeadMemberIsLiftedOnceTheOthersHaveRoom(t *testing.T) {
	t.Parallel()
	// With one quota for all, another member may fill first, and then it lifts its own alarm.
	s := newStore(t, 5, func(cfg *consensus.Config) {
		if cfg.Name == "store-0" {
			cfg.QuotaBytes = 2 << 20
		}
	})
	s.overfill(func(i int) string { return fmt.Sprint("filler-", i) })
	s.stop(0)
	s.write(1)
}
