package consensus_test

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"runtime"
	"sync"
	"testing"

	"github.com/tidemark/tidemark/internal/store/backup"
	"github.com/tidemark/tidemark/internal/store/consensus"
	"github.com/tidemark/tidemark/internal/testkit"
)

// stopsBeforeLoading starts a member, which takes part in a comparison and then does not load etcd. The function stops it.
func (s *store) stopsBeforeLoading(i int) (stop func()) {
	cfg := s.configs[i]
	ctx, cancel := context.WithCancel(s.t.Context())
	cfg.Logger = slog.New(onLine{cfg.Logger.Handler(), "starting etcd", func() {
		<-ctx.Done()
		runtime.Goexit() // As a kill would. Otherwise it loads etcd before it stops, and may cast a vote.
	}})
	m, err := consensus.Start(ctx, cfg)
	if err != nil {
		s.t.Fatal(err)
	}
	stop = sync.OnceFunc(func() {
		cancel()
		_ = m.Close()
	})
	s.t.Cleanup(stop)
	return stop
}

func (s *store) hasLogged(i int) {
	s.t.Helper()
	eventually(s.t, "a log", func(context.Context) error {
		if !s.members[i].HasLogged() {
			return errors.New(s.members[i].Waiting())
		}
		return nil
	})
}

// restored is a stopped store whose first member holds a seed. No member has a log of its epoch.
func restored(t *testing.T, founders ...string) *store {
	s := unstarted(t, 3)
	s.seed(0, founders...)
	s.join(1, 2)
	return s
}

func TestAStoreStartsThoughItsFirstElectionWasCutShort(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		make      func(*testing.T) *store
		candidate int
	}{
		"new":                        {func(t *testing.T) *store { return unstarted(t, 3) }, 0},
		"restored on the candidate":  {func(t *testing.T) *store { return restored(t) }, 0},
		"restored on another member": {func(t *testing.T) *store { return restored(t) }, 1},
	} {
		t.Run(name, func(t *testing.T) {
			s := test.make(t)
			stopOne, stopOther := s.stopsBeforeLoading((test.candidate+1)%3), s.stopsBeforeLoading((test.candidate+2)%3)
			s.start(test.candidate)
			s.hasLogged(test.candidate)
			s.stop(test.candidate)
			stopOne()
			stopOther()
			consensus.LeaveACandidacy(s.configs[test.candidate].Dir)
			s.start(s.all()...)
			s.ready(s.all()...)
			// Below that, a member out of reach could lead on a vote that a founder has forgotten.
			if term := s.members[0].Term(); term < 1000 {
				t.Errorf("the leader is of term %d", term)
			}
		})
	}
}

func TestAMajorityOfFoundersStartsThoughOneRestartsBeforeTheElection(t *testing.T) {
	t.Parallel()
	s := restored(t, "store-1")
	stop := s.stopsBeforeLoading(1)
	s.start(0)
	s.hasLogged(0)
	stop()
	s.start(1)
	s.ready(0, 1)
}

func TestAKillInASyncAndAFruitlessStartDoNotPassForALossOfPower(t *testing.T) {
	t.Parallel()
	s := newStore(t, 3)
	s.write(0)
	s.hasEverything(s.all()...)
	s.stop(s.all()...)
	consensus.AsIfKilledInASync(s.configs[0].Dir)
	s.wipe(2)
	stop := s.stopsBeforeLoading(1)
	s.start(0, 2)
	s.hasLogged(0)
	s.stop(0)
	stop()
	s.start(0, 1)
	s.ready(s.all()...)
	s.hasEverything(s.all()...)
}

func TestAMemberFollowsARecoveryWithTheMembersOfNow(t *testing.T) {
	s := threeOfFive(t)
	s.add(3, 4)
	s.stop(2, 3, 4)
	for _, i := range []int{0, 2} { // store-1 has run since there were three.
		s.configs[i].Members, s.configs[i].Peers = s.configs[4].Members, s.configs[4].Peers
	}
	for _, i := range []int{2, 3, 4} {
		s.wipe(i)
	}
	s.start(2, 3, 4)
	s.says(0, "still has a log")
	s.says(1, "still has a log")
	s.stop(0)
	consensus.LogAnEmptyEntry(s.configs[0].Dir) // So that the other's is not the longer.
	testkit.Must(s.recover(0, backup.Options{}))
	s.start(0)
	s.acked = nil // A recovery keeps only the placement.
	s.write(1)
	s.hasEverything(s.all()...)
	if names, _ := s.members[1].Names(); len(names) != 5 || s.members[1].URL("store-4") != s.address(4).URL {
		t.Errorf("its members are %v, and store-4 is at %q", names, s.members[1].URL("store-4"))
	}
}

func TestAFounderWithOtherMembersThanTheSeedsSaysSo(t *testing.T) {
	t.Parallel()
	s := restored(t)
	current := s.configs[1]
	s.configs[1].Members, s.configs[1].Peers = maps.Clone(current.Members), maps.Clone(current.Peers)
	gone := freeAddress(t)
	s.configs[1].Members["store-9"], s.configs[1].Peers["store-9"] = gone.URL, gone.PeerURL
	stop := s.stopsBeforeLoading(2)
	s.start(0, 1)
	s.says(1, "restart whichever has old flags")
	stop()
	s.stop(1)
	s.configs[1] = current
	s.start(1, 2)
	s.ready(s.all()...)
}
