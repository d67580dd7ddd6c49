package consensus_test

import (
	"context"
	"errors"
	"testing"

	"github.com/tidemark/tidemark/internal/netx"
	"github.com/tidemark/tidemark/internal/store/consensus"
	"github.com/tidemark/tidemark/internal/store/consensus/membertest"
)

// isolate cuts a member off from all the others, until heal is called.
func (s *store) isolate(i int) (heal func()) {
	gate := s.configs[i].Network.Gate()
	gate.Set(netx.Everything)
	return func() { gate.Set() }
}

// replaceLast moves the last member, and gives the new flags to the members listed. It returns the old machine's settings.
func (s *store) replaceLast(told ...int) (old consensus.Config) {
	s.t.Helper()
	last, to := len(s.configs)-1, freeAddress(s.t)
	old = s.configs[last]
	s.stop(last)
	s.replace(told[0], old.Name, to)
	s.move(last, to)
	for _, i := range told {
		s.configs[i].Members, s.configs[i].Peers = s.configs[last].Members, s.configs[last].Peers
	}
	s.start(last)
	s.ready(last)
	return old
}

func TestAReplacedMachineIsNotAmongTheThreeLogsOfThree(t *testing.T) {
	for _, disk := range []string{"kept", "empty"} {
		t.Run("its disk is "+disk, func(t *testing.T) {
			t.Parallel()
			s := newStore(t, 3)
			s.write(0)
			s.stop(1)
			rewind := s.copyDisk(1) // A machine's snapshot, which has the old flags too.
			s.start(1)
			s.ready(1)
			old := s.replaceLast(0)
			s.stop(0)
			s.write(1)
			s.stop(1, 2)
			rewind()
			if disk == "empty" {
				old.Dir = t.TempDir()
			}

			membertest.Start(t, old)
			s.start(0, 1)
			s.refuses(0, 1)
			s.says(1, "store-2 counts only at "+s.address(2).PeerURL)
			s.start(2)
			s.hasEverything(0, 1, 2)
		})
	}
}

func TestAReplacedMachineIsNotAmongTheFourLogsOfFive(t *testing.T) {
	t.Parallel()
	s := newStore(t, 5)
	s.write(0)
	heal := s.isolate(0)
	old := s.replaceLast(1, 2, 3)
	s.stop(2)
	rewind := s.copyDisk(2)
	s.start(2)
	s.ready(2)
	s.stop(1)
	s.write(3)
	s.stop(2, 3, 4)
	rewind()

	membertest.Start(t, old)
	s.start(1, 2)
	heal()
	s.says(0, "store-4 counts only at")
	s.refuses(0, 1, 2)
	s.start(4)
	s.hasEverything(0, 1, 2, 4)
}

func TestAMemberThatMissedAReplacementRejoinsWhileTheNewOneLeads(t *testing.T) {
	for _, oldMachine := range []string{"off", "on"} {
		t.Run("the old machine is "+oldMachine, func(t *testing.T) {
			t.Parallel()
			s := newStore(t, 5)
			s.write(0)
			s.stop(0)
			old := s.replaceLast(1)
			if oldMachine == "on" {
				membertest.Start(t, old)
			}
			s.write(4)
			eventually(t, "the new member's lead", func(ctx context.Context) error {
				if leader := s.leader(1, 2, 3, 4); leader != 4 {
					return errors.Join(errors.New("another leads"), s.members[leader].HandTo(ctx, "store-4"))
				}
				return nil
			})
			s.start(0)
			s.ready(0)
			s.hasEverything(0)
		})
	}
}

func TestARunningMemberThatMissedAReplacementJoinsTheComparisonThatNeedsIt(t *testing.T) {
	t.Parallel()
	s := newStore(t, 5)
	s.write(0)
	heal := s.isolate(0)
	s.replaceLast(1, 2, 3)
	s.write(4)
	s.stop(1, 2, 3, 4)
	s.start(1, 2, 4)
	heal()
	s.hasEverything(0, 1, 2, 4)
}
