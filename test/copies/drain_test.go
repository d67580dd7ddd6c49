package copies

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

func TestAServerThatKeepsAnUnlistedLastCopyIsNotDrained(t *testing.T) {
	s := start(t, clustertest.Options{Stores: 1, Servers: 2})
	s.apply(`{"op":"server","server":"ext","state":"down"}`, addS)
	s.change(http.StatusOK, true, `{"op":"put","table":"t","segment":"s","rows":5,"offline":["ext"]}`)
	s.must(is(s.afterUnloading(a), "[s]"))
	if out, err := s.command("drain", a); err == nil || !strings.Contains(out, `may keep the last copy of segment "s"`) {
		t.Fatalf("drain: %v: %s", err, out)
	}
	s.apply(`{"op":"replicas","table":"t","segment":"s","replicas":["B"]}`)
	s.says("drain "+a, "is draining")
}

func TestAStoppedServerThatMayKeepAnUnlistedLastCopyIsNeitherDrainedNorRetired(t *testing.T) {
	s := start(t, clustertest.Options{Stores: 1, Servers: 2})
	s.apply(`{"op":"server","server":"ext","state":"up"}`, `{"op":"add","table":"far","segment":"f","replicas":["ext"]}`, addS)
	s.change(http.StatusOK, true, `{"op":"put","table":"t","segment":"s","rows":5,"offline":["ext"]}`)
	refused := func(command string) {
		t.Helper()
		if out, err := s.command(command, a); err == nil || !strings.Contains(out, `may keep the last copy of segment "s"`) {
			t.Fatalf("%s: %v: %s", command, err, out)
		}
	}
	s.must(s.Node(a).Terminate(t.Context()))
	refused("drain")
	refused("retire")

	// Neither a segment that goes in the same change, nor one that only ever had a writer's word, is in the way.
	s.apply(`{"op":"drop","table":"t","segment":"s"}`, `{"op":"retire_server","server":"A"}`)
}

func TestWhereShowsALeavingCopyUntilItIsUnloaded(t *testing.T) {
	s := start(t, clustertest.Options{Stores: 1, Servers: 2})
	s.apply(addS)
	s.must(s.Node(b).Terminate(t.Context()))
	s.change(http.StatusOK, false, `{"op":"drop","table":"t","segment":"s"}`, `{"op":"add","table":"u","segment":"next","offline":["B"]}`)
	s.must(is(s.afterUnloading(a), "[s]"))
	s.says("where t s", a, "leaving: kept until a running server confirms next in u")

	s.must(s.Node(b).Start())
	s.eventually(func() error {
		out, _ := s.command("where", "t", "s")
		return is(fmt.Sprint(s.holds(a), strings.Contains(out, "leaving")), "[] false")
	})
}
