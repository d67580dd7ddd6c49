package ops_test

import (
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/testkit"
)

func TestADropOfASharedSegmentBlocksNoRetirement(t *testing.T) {
	retireAfter := func(change string) string {
		s := newScenario()
		for _, step := range []string{
			`{"op":"server","server":"x","state":"up"},{"op":"add","table":"t","segment":"external","replicas":["x"]}`,
			`{"op":"add","table":"t","segment":"shared","replicas":["a","x"]},{"op":"add","table":"t","segment":"registered","replicas":["a"]}`,
			change,
		} {
			if out := s.run(step); !strings.Contains(out, "put #") && !strings.Contains(out, "remove ") {
				t.Fatalf("%s: %s", step, out)
			}
		}
		s.run("stop b")
		return s.run(`{"op":"retire_server","server":"b"}`)
	}
	if out := retireAfter(`{"op":"drop","table":"t","segment":"registered"}`); !strings.HasPrefix(out, "retire b") {
		t.Fatalf("after the drop of a segment that no external server had: %s", out)
	}
	out := retireAfter(`{"op":"drop","table":"t","segment":"shared"}`)
	testkit.KnownBug(t, "an empty server needs force to retire, over a segment that no registered server ever had",
		strings.Contains(out, `may keep the last copy of segment "external"`))
}

func TestAnEmptyServerFromBeforeAnUpgradeIsRetiredBesideExternalSegments(t *testing.T) {
	s := newScenario()
	s.must(t, declareX, addOn("external", `"x"`))
	s.unlabel("a")
	s.wantRetiring(t, "b", "")
	s.run("stop a")
	testkit.KnownBug(t, "a server that an earlier release registered needs force to retire, over a segment that no registered server ever had",
		strings.Contains(s.run(`{"op":"retire_server","server":"a"}`), `may keep the last copy of segment "external"`))
}
