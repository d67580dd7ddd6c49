package member_test

import (
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

func TestMemberCommandsPassOverAPausedMember(t *testing.T) {
	s := newScene(t, clustertest.Options{})
	leader, others := s.leader()
	others[0].Pause()
	stores := urls([]*cluster.Node{others[0], leader})
	if out, err := s.tidemark("member", "list", "--stores", stores); err != nil || !strings.Contains(out, "unreachable") {
		t.Errorf("member list gave %q, %v", out, err)
	}
	if _, err := s.tidemark("member", "remove", "nobody", "--stores", stores); err == nil || !strings.Contains(err.Error(), "no member named") {
		t.Errorf("member remove gave %v", err)
	}
}
