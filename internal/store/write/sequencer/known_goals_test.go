package sequencer

import (
	"strings"
	"testing"
	"testing/synctest"

	"github.com/tidemark/tidemark/internal/testkit"
)

func TestAChangeThatMovesAStreamToAnotherTableWaitsForIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &scenario{world: newWorld(), t: t, writers: map[string]*writer{}}
		s.behind = [...]bool{false, true, false}
		s.elect()
		defer s.resign()
		s.settle()
		s.run(`send setup {"op":"add","table":"t","segment":"g","growing":true,"replicas":["a"]}`)
		moveTo := func(table string) string {
			out := s.run(`send w {"op":"drop","table":"t","segment":"g"},{"op":"add","table":"` + table + `","segment":"next","growing":true,"replicas":["b"]}`)
			return out + s.run("wait 20s")
		}
		if out := moveTo("t"); !strings.Contains(out, "w: unconfirmed") {
			t.Fatalf("within a table, want the change refused:\n%s", out)
		}
		testkit.KnownBug(t, "a stream moves to another table before its new replica has caught up", strings.Contains(moveTo("u"), "w: version"))
	})
}
