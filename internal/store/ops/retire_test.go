package ops_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/store/servers/copies"
	"github.com/tidemark/tidemark/placement"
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

// The last step is what a revert of the others comes to. No earlier one shows both kinds of server as the segment goes.
func TestASegmentThatComesBackWithItsOldIDOnExternalServersProtectsItsOldServer(t *testing.T) {
	const toA = `{"op":"replicas","table":"t","segment":"s","replicas":["a"]}`
	put := func(content, server string) string {
		return fmt.Sprintf(`{"op":"put","table":"t","segment":"s","content":%q,"replicas":[%q]}`, content, server)
	}
	staged := func(step, more, ops string) string {
		return fmt.Sprintf(`body {"stage":{"step":%q,"token":"k","job":"j","work":"w"%s},"ops":[%s]}`, step, more, ops)
	}
	back := put("c", "x")
	for name, steps := range map[string][]string{
		"after a move and a drop": {toA, dropOf("s"), back},
		"after two drops":         {dropOf("s"), put("c", "a"), dropOf("s"), back},
		"in place of other data":  {toA, dropOf("s"), put("other", "x"), back},
		"by a switch":             {toA, dropOf("s"), staged("begin", `,"tables":["t"]`, ""), staged("fill", "", back), staged("switch", `,"tables":["t"]`, "")},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario()
			s.must(t, declareX, back)
			first, _ := s.head.Table("t").Lookup("s")
			s.spares = func(_ string, seg *placement.Segment) (placement.SegmentID, bool) {
				return first.ID, seg.Content == first.Content
			}
			s.must(t, steps...)
			s.wantRetiring(t, "a", "s")
		})
	}
}

// The restore has undone a move from x to a, and the table's label with it. An operator has released a's orphans.
func TestAServerFromBeforeARestoreIsNotRetiredOverASegmentOnExternalServers(t *testing.T) {
	s := newScenario()
	s.must(t, declareX, addOn("s", `"x"`))
	a, _ := s.head.ServerByName("a")
	s.setServer(copies.WithOrphans(copies.InEpoch(a, 1), copies.NoOrphans))
	s.wantRetiring(t, "a", "s")
}
