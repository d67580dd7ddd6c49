package member_test

import (
	"testing"

	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

// stagger stops five members so that the first three have ever longer logs, and wipes the other two.
func (s *scene) stagger() (shortest, longer, longest *cluster.Node) {
	for _, member := range s.members[:2] {
		s.hasEverything()
		member.Kill()
		s.add(s.members[2:]...)
	}
	s.hasEverything()
	kill(s.members...)
	s.wipe(s.members[3:]...)
	return s.members[0], s.members[1], s.members[2]
}

func TestRecoveringALongerLogKeepsWhatAnotherMemberTookFromARouter(t *testing.T) {
	s := newScene(t, clustertest.Options{Stores: 5, TLS: true})
	shortest, longer, longest := s.stagger()
	s.wipe(longest)
	s.recoverAlone(shortest, "--routers", urls(s.Nodes(cluster.Router)))
	s.wipe(s.Nodes(cluster.Router)...)
	s.start(shortest, longer)
	s.givesReason(shortest, longer.Name+" has a longer log")
	longer.Kill()
	if report := s.recoverAlone(longer); report.Using < s.latest {
		t.Fatalf("after version %d, the report is %+v", s.latest, report)
	}
	s.start(s.All()...)
	s.add()
	s.hasEverything()
}

func TestMembersThatFollowedARecoveryDoNotStartItBesideALongerLog(t *testing.T) {
	s := newScene(t, clustertest.Options{Stores: 5})
	shortest, longer, _ := s.stagger()
	s.recoverAlone(shortest, "--no-roll-forward", founders(s.members[3:]...))
	s.start(shortest)
	followers := s.members[3:]
	for _, member := range followers {
		s.start(member)
		s.givesReason(member, "must be up to start the restored store")
		member.Kill()
	}
	s.start(longer)
	s.givesReason(shortest, longer.Name+" has a longer log")
	s.start(followers...)
	for _, member := range followers {
		s.givesReason(member, longer.Name+" has a longer log")
	}
	s.refuses(longer.Name+" has a longer log", shortest, longer, followers[0], followers[1])
}

func TestAdviceToRecoverAnotherMemberNamesTheLongestLog(t *testing.T) {
	s := newScene(t, clustertest.Options{Stores: 5})
	shortest, longer, longest := s.stagger()
	s.recoverAlone(shortest, "--no-roll-forward")
	s.start(longer, longest)
	s.givesReason(longer, "tidemark recover")
	s.givesReason(longest, "tidemark recover")
	s.fails(longest.Name+" has a longer log", "recover", "--dir", shortest.Dir)
	s.start(shortest)
	s.givesReason(shortest, longest.Name+" has a longer log")
}
