package sequencer

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/tidemark/tidemark/internal/store/servers/ledger"
	"github.com/tidemark/tidemark/internal/store/servers/roster"
	"github.com/tidemark/tidemark/placement"
)

const (
	manyReplicas = 4000
	retireA      = `body r {"id":"r","base":0,"ops":[{"op":"retire_server","server":"a"}]}`
)

// withLargeDeadServer has many segments on a and b, and a last one on a and c. Then a dies.
func withLargeDeadServer(t *testing.T, test func(*testing.T, *scenario)) {
	synctest.Test(t, func(t *testing.T) {
		s := &scenario{world: newWorld(), t: t, writers: map[string]*writer{}}
		s.vouching.Store(true)
		s.elect()
		defer func() { s.resign() }()
		s.settle()
		var adds []string
		for i := range manyReplicas {
			other := "b"
			if i == manyReplicas-1 {
				other = "c"
			}
			adds = append(adds, fmt.Sprintf(`{"op":"add","table":"t","segment":"s%d","start":%d,"end":%d,"replicas":["a",%q]}`, i, i, i+1, other))
		}
		s.run("send w " + strings.Join(adds, ","))
		s.setAlive("a", false)
		s.output()
		test(t, s)
	})
}

// setAlive gives the server an account too, as its registration would have.
func (s *scenario) setAlive(name string, alive bool) {
	sure(s.seq.open.Load().commitForRoster(s.t.Context(), roster.Writer, func(head *placement.Snapshot) (*placement.Delta, error) {
		server, _ := head.ServerByName(name)
		server.Alive = alive
		return &placement.Delta{Servers: []placement.Server{server}, Facts: []placement.Fact{ledger.Account{}.Of(server.ID)}}, nil
	}))
}

// replicasOnA counts those that are listed.
func (s *scenario) replicasOnA() (n int) {
	_, head := s.history.Head()
	for seg := range head.Table("t").All() {
		if seg.Online[0] == 0 {
			n++
		}
	}
	return n
}

// meanwhile has something happen just after a's retirement has shed its first replicas, and returns all that came of both.
func (s *scenario) meanwhile(event func()) string {
	s.run("hold")
	out := s.run(retireA)
	go event()
	s.settle()
	return out + s.run("answer") + s.run("wait 1s")
}

func wantAll(t *testing.T, out string, patterns ...string) {
	t.Helper()
	for _, pattern := range patterns {
		if !regexp.MustCompile(pattern).MatchString(out) {
			t.Fatalf("want %q in:\n%.2000s", pattern, out)
		}
	}
}

func TestOtherWritersGoOnWhileALargeServerIsRetired(t *testing.T) {
	withLargeDeadServer(t, func(t *testing.T, s *scenario) {
		out := s.meanwhile(func() { s.send("w", `{"ops":[{"op":"add","table":"small","segment":"x","replicas":["b"]}]}`, "") })
		wantAll(t, out, `(?s)by r, put \d+ segments.*by w, put x.*by r, put \d+ segments`, `r: version`)
		for _, put := range regexp.MustCompile(`put (\d+) segments`).FindAllStringSubmatch(out, -1) {
			if sure(strconv.Atoi(put[1])) > 1024 {
				t.Errorf("one version has %s", put[0])
			}
		}
		if _, head := s.history.Head(); head.Table("t").Len() != manyReplicas || s.replicasOnA() != 0 {
			t.Errorf("%d segments are left, and a has %d", head.Table("t").Len(), s.replicasOnA())
		}
		wantAll(t, s.run("retry r"), "^"+regexp.MustCompile(`r: version \d+\n`).FindString(out)+"$")
	})
}

func TestALargeRetirementThatIsRefusedUnlistsNothing(t *testing.T) {
	for name, c := range map[string]struct {
		before func(*scenario)
		send   string
		want   string
	}{
		"it has a last copy": {func(s *scenario) { s.setAlive("c", false) }, retireA, `r: needs_force: .*"s3999"`},
		"its if_version is old": {func(s *scenario) { s.run(`send w {"op":"server","server":"a","state":"down"}`) },
			`body r {"if_version":2,"ops":[{"op":"retire_server","server":"a"}]}`, "r: changed"},
		"it was refused before": {func(s *scenario) {
			s.setAlive("c", false)
			s.run(retireA)
			s.setAlive("c", true)
		}, retireA, "r: refused_before"},
	} {
		t.Run(name, func(t *testing.T) {
			withLargeDeadServer(t, func(t *testing.T, s *scenario) {
				c.before(s)
				wantAll(t, s.run(c.send), c.want)
				if n := s.replicasOnA(); n != manyReplicas {
					t.Errorf("a has %d replicas", n)
				}
			})
		})
	}
}

func TestALargeRetirementStopsIfItsGroundsGoMeanwhile(t *testing.T) {
	for name, c := range map[string]struct {
		server string
		alive  bool
		want   string
	}{
		"the server returns":   {"a", true, "r: invalid: .*is running"},
		"the other copies die": {"b", false, "r: needs_force: .*last online replica"},
	} {
		t.Run(name, func(t *testing.T) {
			withLargeDeadServer(t, func(t *testing.T, s *scenario) {
				wantAll(t, s.meanwhile(func() { s.setAlive(c.server, c.alive) }), c.want+".*unlisted first")
				if n := s.replicasOnA(); n != manyReplicas-1024 {
					t.Errorf("a has %d replicas", n)
				}
			})
		})
	}
}

func TestALargeRetirementStopsOnceTheOtherServersCeaseToVouch(t *testing.T) {
	withLargeDeadServer(t, func(t *testing.T, s *scenario) {
		wantAll(t, s.meanwhile(func() { s.vouching.Store(false) }), "r: needs_force: .*unlisted first")
		if n := s.replicasOnA(); n != manyReplicas-1024 {
			t.Errorf("a has %d replicas", n)
		}
	})
}

func TestAShedReplicaStillBarsItsServersRetirement(t *testing.T) {
	withLargeDeadServer(t, func(t *testing.T, s *scenario) {
		s.run(`send w {"op":"replicas","table":"t","segment":"s0","replicas":["a","c"]},{"op":"replicas","table":"t","segment":"s3999","replicas":["a","b"]}`)
		wantAll(t, s.meanwhile(func() { s.setAlive("c", false) }), `r: needs_force: .*"s0".*unlisted first`)
		s.setAlive("c", true)
		wantAll(t, s.run(`send r {"op":"retire_server","server":"a"}`), "r: version")
	})
}

func TestALargeRetirementOutlastsADropOfItsTable(t *testing.T) {
	withLargeDeadServer(t, func(t *testing.T, s *scenario) {
		wantAll(t, s.meanwhile(func() { s.send("w", `{"force":true,"ops":[{"op":"drop_table","table":"t"}]}`, "") }), "w: version", "r: version")
		if _, head := s.history.Head(); head.Table("t") != nil {
			t.Error("the table is back")
		}
	})
}

func TestALargeRetirementGoesOnUnderTheNextLeader(t *testing.T) {
	withLargeDeadServer(t, func(t *testing.T, s *scenario) {
		s.run("hold")
		s.run(retireA)
		wantAll(t, s.run("elect"), "r: not_leader")
		wantAll(t, s.run("retry r"), "r: version")
		if n := s.replicasOnA(); n != 0 {
			t.Errorf("a has %d replicas", n)
		}
	})
}
