package member_test

import (
	"testing"

	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

func TestARecoveryStaysHeldBackWhileTheLongerLogIsStopped(t *testing.T) {
	s := newScene(t, clustertest.Options{})
	ahead, behind := s.leaveUnequal()
	s.wipe(s.Nodes(cluster.Router)...)
	s.recoverAlone(behind, founders(s.membersBut(ahead)...))
	s.start(behind, ahead)
	s.givesReason(behind, ahead.Name+" has a longer log")
	kill(behind, ahead)
	waiting := []*cluster.Node{behind}
	for _, member := range s.members {
		if member != ahead && member != behind {
			waiting = append(waiting, member)
		}
	}
	s.start(waiting...)
	s.refuses(ahead.Name+" has a longer log", waiting...)
	s.recoverAlone(ahead)
	s.start(s.All()...)
	s.add()
	s.hasEverything()
}
