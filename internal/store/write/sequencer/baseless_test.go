package sequencer

import (
	"strings"
	"testing"
	"testing/synctest"

	"github.com/tidemark/tidemark/internal/store/log/history"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

func TestUntilTheUpgradeHasFinishedAnIDWithNoBaseHasItsOldGuard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &scenario{world: newWorld(), t: t, writers: map[string]*writer{}}
		s.snapshot = placement.Empty(0)
		s.history = history.New(s.head, s.snapshot)
		s.elect()
		defer s.resign()
		s.settle()
		s.run("trim")
		expect := func(requestID, id, want string) {
			t.Helper()
			body := `{"id":"` + id + `","ops":[{"op":"add","table":"t","segment":"` + id + `","replicas":["x"]}]}`
			s.writers["w"] = &writer{body: body, request: Request{Cost: RequestCost, RequestID: requestID}}
			s.submit("w")
			s.settle()
			if got := s.output(); !strings.Contains(got, "w: "+want) {
				t.Errorf("%s as %q: got %q, want %s", id, requestID, got, want)
			}
		}
		expect("", "plain", "invalid")
		expect("R;attempt=2", "numbered", "invalid")
		expect("S;after=0;attempt=1", "shared", "invalid")
		s.run(`send other {"op":"server","server":"x","state":"up"}`)

		expect("", "plain", "version")
		expect("R;attempt=1", "numbered", "refused_before")
		expect("another;attempt=1", "numbered", "version")
		expect("earlier;after=0;attempt=1", "shared", "refused_before")
		expect("later;after=4;attempt=1", "shared", "version")
	})
}

func TestANewIDWithNoBaseFaresTheSameBeforeAndAfterATrim(t *testing.T) {
	var before, after bool
	synctest.Test(t, func(t *testing.T) {
		s := &scenario{world: newWorld(), t: t, writers: map[string]*writer{}}
		s.elect()
		defer s.resign()
		s.settle()
		commits := func(id string) bool {
			body := `{"id":"` + id + `","ops":[{"op":"server","server":"` + id + `","state":"up"}]}`
			s.writers["w"] = &writer{body: body, request: Request{Cost: RequestCost}}
			s.submit("w")
			s.settle()
			return strings.Contains(s.output(), "w: version")
		}
		before = commits("x")
		s.run("trim")
		after = commits("y")
	})
	testkit.KnownBug(t, "an id with no base works until the first trim, and then gets 410", before && !after)
}
