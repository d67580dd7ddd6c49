package member_test

import (
	"slices"
	"testing"

	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestALongerLogThatReturnsAfterARecoveryKeepsItsChanges(t *testing.T) {
	s := newScene(t, clustertest.Options{})
	ahead, behind := s.leaveUnequal()
	s.wipe(s.Nodes(cluster.Router)...)
	s.newEpoch("recover", "--dir", behind.Dir, "--overrule", "--no-roll-forward")
	s.start(slices.DeleteFunc(slices.Clone(s.members), func(n *cluster.Node) bool { return n == ahead })...)
	s.add(behind)
	s.start(ahead)
	last := s.add(ahead)
	listed := s.listed(ahead, table)
	if !slices.Contains(listed, last) {
		t.Fatalf("the member that returned lists %v, without %s", listed, last)
	}
	testkit.KnownBug(t, "a member with a longer log follows a recovered store that has a quorum, and its acknowledged changes are set aside", len(listed) < len(s.segments))
}
