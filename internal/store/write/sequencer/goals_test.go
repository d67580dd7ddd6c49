package sequencer

import (
	"strings"
	"testing"
	"testing/synctest"
)

func TestAStandInIsHeldToItsGoalWhicheverTicketOrderedIt(t *testing.T) {
	const growing = `"table":"t","growing":true,"content":"0",`
	for name, test := range map[string]struct{ change, rival string }{
		"a load that is first needed on a later head": {
			change: `{"op":"replace","table":"t","drop":["g"],"add":[{"segment":"next","growing":true}]}`,
			rival:  `{"op":"server","server":"b","state":"down"},{"op":"server","server":"c","state":"up"}`,
		},
		"a load that gains its goal on a later head": {
			change: `{"op":"put",` + growing + `"segment":"h","replicas":["b"]}`,
			rival:  `{"op":"server","server":"a","state":"up"},{"op":"add","table":"t","growing":true,"content":"1","segment":"h","replicas":["a"]}`,
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := &scenario{world: newWorld(), t: t, writers: map[string]*writer{}}
				s.behind = [...]bool{false, true, true}
				s.elect()
				defer s.resign()
				s.settle()
				s.run(`send setup {"op":"add",` + growing + `"segment":"g","replicas":["a"]},{"op":"table","table":"t","settings":{"replicas":1}},{"op":"server","server":"c","state":"down"}`)
				s.run(`send setup {"op":"server","server":"a","state":"draining"}`) // So it is not picked.
				s.run("slow b 1s")
				out := s.run("send w " + test.change)
				out += s.run("send rival " + test.rival)
				out += s.run("wait 20s")
				if !strings.Contains(out, "rival: version") || !strings.Contains(out, "w: unconfirmed") {
					t.Errorf("want the rival committed, and the change refused:\n%s", out)
				}
			})
		})
	}
}

func TestAWriterThatDeclaresAServerIsAnsweredOnceLaggardsAreWeighed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &scenario{world: newWorld(), t: t, writers: map[string]*writer{}}
		s.elect()
		defer s.resign()
		s.settle()
		s.run(`send w {"op":"add","table":"t","segment":"s","replicas":["a"]}`)
		s.run(`send w {"op":"server","server":"a","state":"up"}`)
		if got := s.reweighed.Load(); got != 1 {
			t.Errorf("laggards were weighed %d times, want once, for the second change", got)
		}
	})
}
