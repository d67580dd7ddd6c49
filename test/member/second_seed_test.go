package member_test

import (
	"testing"

	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

func TestRecoveringASecondMemberKeepsWhatAStoppedOneTookFromARouter(t *testing.T) {
	s := newScene(t, clustertest.Options{Stores: 5})
	first, second, longest := s.stagger()
	s.wipe(longest)
	s.recoverAlone(first, "--routers", urls(s.Nodes(cluster.Router)))
	s.wipe(s.Nodes(cluster.Router)...)
	if report := s.recoverAlone(second); report.Using >= s.latest {
		t.Fatalf("the second member had version %d after all", report.Using)
	}
	s.start(first, second)
	s.givesReason(second, first.Name+" has later changes")
	second.Kill()
	if report := s.recoverAlone(second); report.Using < s.latest {
		t.Fatalf("after version %d, the report is %+v", s.latest, report)
	}
	s.start(second)
	s.givesReason(second, "must be up to start the restored store")
	s.start(s.All()...)
	s.add()
	s.hasEverything()
}
