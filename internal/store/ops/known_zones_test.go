package ops_test

import (
	"testing"

	"github.com/tidemark/tidemark/internal/testkit"
)

// zonedWithAStopped has segments x and y of one partition on a, in the east, and on b, in the west. Then a stops.
func zonedWithAStopped(policy, zoneOfC string) *scenario {
	s := newScenario()
	testkit.Check(s.sequence(`{"op":"server","server":"a","zone":"east"},{"op":"server","server":"b","zone":"west"},{"op":"server","server":"c","zone":"` + zoneOfC + `"}`))
	testkit.Check(s.sequence(`{"op":"add","table":"t","segment":"x","partition":0,"replicas":["a","b"]},{"op":"add","table":"t","segment":"y","partition":0,"replicas":["a","b"]},` +
		`{"op":"table","table":"t","settings":{"require_zone":"local"` + policy + `}}`))
	s.run("stop a")
	s.run("silent a")
	return s
}

const moveXOffA = `{"op":"move","table":"t","segment":"x","from":"a","to":"c"}`

func TestAMoveLeavesAZoneItsAwaitedReplica(t *testing.T) {
	s := zonedWithAStopped("", "west")
	if s.sequence(moveXOffA) == nil {
		t.Fatal("the replica was moved while it was online")
	}
	testkit.Must(s.commit([]byte(`{"ops":[{"op":"put","table":"t","segment":"x","partition":0,"content":"new","replicas":["a","b"]}]}`)))
	testkit.KnownBug(t, "a move takes a required zone's only replica while it is awaited", s.sequence(moveXOffA) == nil)
}

func TestAMoveLeavesAZoneItsWholePartitionOnAStoppedServer(t *testing.T) {
	s := zonedWithAStopped(`,"policy":"strict_groups"`, "east")
	s.run("start a")
	if s.sequence(moveXOffA) == nil {
		t.Fatal("the partition was split while its server ran")
	}
	s.run("stop a")
	testkit.KnownBug(t, "a move splits a required zone's only whole partition while its server is stopped", s.sequence(moveXOffA) == nil)
}
