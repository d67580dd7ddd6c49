package member_test

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/store/consensus"
	"github.com/tidemark/tidemark/internal/testkit"
)

// restoreTwice leaves two members serving a restore whose operator forgot an earlier one, whose
// versions were higher. The member that it returns is stopped, and has the earlier one's only log.
func (s *scene) restoreTwice() (stale *cluster.Node) {
	file, routers, servers := s.backup(), s.Nodes(cluster.Router), s.Nodes(cluster.Server)
	stale, both, missed := s.members[0], s.members[1], s.members[2]
	s.hasEverything()
	kill(slices.Concat(s.members, routers, servers)...)
	first := s.newEpoch("restore", file, "--dir", stale.Dir, "--above=4000000000000000", founders(both))
	s.must(s.Join(s.patient(), first.Epoch, both))
	s.start(stale, both)
	s.must(stale.WaitReady(s.patient()))
	stale.Kill()
	s.wipe(both)

	s.fails("--above", "restore", file, "--dir", missed.Dir, founders(both))
	if second := s.newEpoch("restore", file, "--dir", missed.Dir, founders(both)); second.Epoch > first.Epoch {
		s.t.Fatalf("the second restore knew of the first: %d is above %d", second.Epoch, first.Epoch)
	}
	s.start(slices.Concat(s.members[1:], routers, servers)...)
	s.add(missed)
	return stale
}

func TestTheLastMemberOfAForgottenRestoreDrawsNobodyFromTheStoreThatServes(t *testing.T) {
	s := newScene(t, clustertest.Options{})
	stale := s.restoreTwice()
	s.start(stale)
	s.givesReason(stale, "the others serve")
	kill(s.membersBut(stale)...)
	s.start(s.members...)
	s.refuses("must compare logs", s.membersBut(stale)...)

	s.wipe(stale)
	s.start(stale)
	s.add()
	s.hasEverything()
}

func TestARecoveryIncludesNoLogOfAnotherEpoch(t *testing.T) {
	s := newScene(t, clustertest.Options{})
	stale := s.restoreTwice()
	kill(s.members...)
	s.recoverAlone(stale, "--no-roll-forward", "--above=4100000000000000")
	s.start(s.members...)
	s.refuses("tidemark restore --join", s.members...)

	s.wipe(stale)
	s.start(stale)
	s.add()
	s.hasEverything()
}

func TestThreeFoundersOfFiveStartARestoreAndTheOthersFollowOnceAllHaveRestarted(t *testing.T) {
	s := newScene(t, clustertest.Options{Stores: 5})
	file, named, late := s.backup(), s.members[:3], s.members[3:]
	s.hasEverything()
	kill(s.members...)
	s.must(s.Join(s.patient(), s.newEpoch("restore", file, "--dir", named[0].Dir, founders(named...)).Epoch, named...))
	s.start(named[:2]...)
	s.givesReason(named[0], "its founders")
	s.start(named...)
	s.add(named...)

	// Four must now compare logs, so one that missed the restore must follow it with no leader to ask.
	kill(named...)
	s.start(append(late[:1:1], named...)...)
	s.add(late[0])
	s.start(late...)
	s.add(late[1])
	s.hasEverything()
}

func TestARouterOfAForgottenRestorePassesNoMinVersionOfTheNextOne(t *testing.T) {
	s := newScene(t, clustertest.Options{Stores: 1})
	file, member, router := s.backup(), s.members[0], s.Node("router:0")
	member.Kill()
	s.newEpoch("restore", file, "--dir", member.Dir)
	lower := member.Dir + ".lower"
	s.must(os.Rename(member.Dir, lower))
	higher := s.newEpoch("restore", file, "--dir", member.Dir, "--name", member.Name, "--above=4000000000000000")
	s.start(member)
	s.must(s.WaitVersion(s.patient(), higher.Epoch))

	member.Kill()
	s.must(errors.Join(os.RemoveAll(member.Dir), os.Rename(lower, member.Dir)))
	s.start(member)
	dropped := s.apply(nil, client.Op{Op: client.OpDrop, Segment: client.Segment{Table: table, Name: "segment-1"}})
	clustertest.Eventually(t, clustertest.Patience, func() error {
		a, err := s.Router(0).Query(s.patient(), client.Query{Table: table, MinVersion: dropped, TimeoutMS: 100})
		if a.Reason != "behind" {
			return fmt.Errorf("%s gave %+v: %w", router.Name, a, err)
		}
		return nil
	})
}

func TestARestoreAdvisesNoVersionFromBeforeTheLogThatItSetsAside(t *testing.T) {
	s := newScene(t, clustertest.Options{Stores: 1})
	file, member, old := s.backup(), s.members[0], s.above()
	member.Kill()
	first := s.newEpoch("restore", file, "--dir", member.Dir)
	s.start(member)
	s.must(s.WaitVersion(s.patient(), first.Epoch))
	kill(append(s.Nodes(cluster.Router), member)...)

	// A join names the log's last version.
	_, refusal := s.tidemark("restore", "--dry-run", "--join", fmt.Sprint(consensus.EpochLimit-1), "--dir", member.Dir)
	last := discardAdvice(fmt.Sprint(refusal))[1]
	if testkit.Must(strconv.ParseUint(last, 10, 64)) < first.Epoch {
		t.Fatalf("a log from version %d ends at %s", first.Epoch, last)
	}
	advice := "give --above " + last
	s.fails(advice, "restore", file, "--dir", member.Dir)
	s.fails(advice, "restore", file, "--dir", member.Dir, old)
}
