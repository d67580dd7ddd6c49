package ops_test

import (
	"strings"
	"testing"

	"github.com/tidemark/tidemark/placement"
)

func TestServerPastTheLimitIsRefusedEvenAfterOneRetires(t *testing.T) {
	s := newScenario()
	s.setServer(placement.Server{ID: placement.MaxServerID - 1, Name: "last but one"})
	const (
		last    = `{"op":"server","server":"last","state":"down"}`
		tooMany = `{"op":"server","server":"one too many","state":"down"}`
		refusal = "the store has had its limit of 1048575 servers"
	)
	for _, step := range []struct{ ops, want string }{
		{last + "," + tooMany, refusal},
		{last, `server {"server":"last"`},
		{tooMany, refusal},
		{`{"op":"server","server":"a","state":"draining"}`, `server {"server":"a"`},
		{`{"op":"retire_server","server":"last"}`, "retire last"},
		{tooMany, refusal},
	} {
		if got := s.run(step.ops); !strings.Contains(got, step.want) {
			t.Errorf("%s: got %q, want %q", step.ops, got, step.want)
		}
	}
}
