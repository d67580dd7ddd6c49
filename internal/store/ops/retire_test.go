package ops_test

import (
	"fmt"
	"strings"
	"testing"
)

// must runs changes that have to commit.
func (s *scenario) must(t *testing.T, steps ...string) {
	t.Helper()
	for _, step := range steps {
		before := s.head.Version()
		if out := s.run(step); s.head.Version() == before {
			t.Fatalf("%s: %s", step, out)
		}
	}
}

// wantRetiring stops a server and retires it. It must be refused over a segment, unless that is "".
func (s *scenario) wantRetiring(t *testing.T, server, over string) {
	t.Helper()
	s.run("stop " + server)
	want := "retire " + server + "\n"
	if over != "" {
		want = fmt.Sprintf("may keep the last copy of segment %q", over)
	}
	if out := s.run(fmt.Sprintf(`{"op":"retire_server","server":%q}`, server)); !strings.Contains(out, want) {
		t.Fatalf("got %q, want %q", out, want)
	}
}

// unlabel leaves servers' records as an earlier release did.
func (s *scenario) unlabel(names ...string) {
	for _, name := range names {
		server, _ := s.head.ServerByName(name)
		server.Attrs = nil
		s.setServer(server)
	}
}

const declareX = `{"op":"server","server":"x","state":"up"}`

func addOn(segment, servers string) string {
	return fmt.Sprintf(`{"op":"add","table":"t","segment":%q,"replicas":[%s]}`, segment, servers)
}

func dropOf(segment string) string {
	return fmt.Sprintf(`{"op":"drop","table":"t","segment":%q}`, segment)
}

func TestAServerIsNotRetiredOverASegmentThatAnEarlierReleaseForcedOffline(t *testing.T) {
	s := newScenario()
	s.must(t, declareX, addOn("s", `"a"`),
		`body {"force":true,"ops":[{"op":"put","table":"t","segment":"s","offline":["x"]}]}`,
		`{"op":"replica","table":"t","segment":"s","server":"x","state":"online"}`)
	s.unlabel("a", "x")
	s.wantRetiring(t, "a", "s")
	s.wantRetiring(t, "b", "") // It came after the upgrade.
}

func TestASegmentThatComesBackUnderADroppedOnesNameProtectsItsOldServer(t *testing.T) {
	for name, drop := range map[string]string{"alone": dropOf("shared"), "with its table": `{"op":"drop_table","table":"t"}`} {
		t.Run(name, func(t *testing.T) {
			s := newScenario()
			s.must(t, declareX, addOn("shared", `"a","x"`), drop, addOn("shared", `"x"`))
			s.wantRetiring(t, "a", "shared")
		})
	}
}
