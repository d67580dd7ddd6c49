package ops_test

import (
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/testkit"
)

func TestAServerIsNotRetiredOverASegmentThatAnEarlierReleaseForcedOffline(t *testing.T) {
	s := newScenario()
	s.run(`{"op":"server","server":"x","state":"up"},{"op":"add","table":"t","segment":"s","replicas":["a"]}`)
	s.run(`body {"force":true,"ops":[{"op":"put","table":"t","segment":"s","offline":["x"]}]}`)
	s.run(`{"op":"replica","table":"t","segment":"s","server":"x","state":"online"}`)
	s.run("stop a")
	const retire = `{"op":"retire_server","server":"a"}`
	if out := s.run(retire); !strings.Contains(out, "may keep the last copy") {
		t.Fatalf("with this build's labels: %s", out)
	}

	x, _ := s.head.ServerByName("x")
	x.Attrs = nil // As that release left it.
	s.setServer(x)
	testkit.KnownBug(t, "the server with the last real copy is retired without force", strings.HasPrefix(s.run(retire), "retire a"))
}
