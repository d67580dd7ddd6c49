package copies

import (
	"os"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

// restartWith stops a server, changes its disk and starts it again.
func (s *scene) restartWith(server string, change func(dir string) error) {
	s.t.Helper()
	node := s.Node(server)
	s.must(node.Terminate(s.t.Context()))
	s.must(change(node.Dir))
	s.must(node.Start())
	s.must(node.WaitReady(s.t.Context()))
	clustertest.Settle(s.t, s.Cluster)
}

// awaitNoLeavingCopy waits until the ledger has nothing of a segment of table t.
func (s *scene) awaitNoLeavingCopy(segment string) {
	s.t.Helper()
	s.eventually(func() error {
		out, _ := s.command("where", "t", segment)
		return is(strings.Contains(out, "leaving:"), "false")
	})
}

func TestAVolumeThatReturnsKeepsACopyThatItsStandInHasUnloaded(t *testing.T) {
	s := start(t, clustertest.Options{Stores: 1, Servers: 2})
	s.apply(addS)
	s.restartWith(a, func(dir string) error { return os.Rename(dir, dir+".away") })
	s.eventually(func() error { return is(s.holds(a), "[s]") })
	s.apply(`{"op":"replace","table":"t","drop":["s"],"add":[{"segment":"next","rows":5,"replicas":["B"]}]}`)
	s.awaitNoLeavingCopy("s")
	s.must(is(s.holds(a), "[]"))

	s.must(s.Node(b).Terminate(t.Context()))
	s.restartWith(a, func(dir string) error {
		s.must(os.RemoveAll(dir))
		return os.Rename(dir+".away", dir)
	})
	s.must(is(s.afterUnloading(a), "[s]"))
	if out, err := s.command("drain", a); err == nil || !strings.Contains(out, `segment "next"`) {
		t.Fatalf("drain: %v: %s", err, out)
	}

	s.must(s.Node(b).Start())
	s.eventually(func() error { return is(s.holds(a), "[]") })
	s.says("drain "+a, a)
}
