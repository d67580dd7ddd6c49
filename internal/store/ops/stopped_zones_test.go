package ops_test

import (
	"testing"

	"github.com/tidemark/tidemark/internal/store/refusal"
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

const (
	moveXOffA    = `{"op":"move","table":"t","segment":"x","from":"a","to":"c"}`
	declareADown = `{"op":"server","server":"a","state":"down"}`
)

func TestAMoveLeavesAZoneItsAwaitedReplica(t *testing.T) {
	s := zonedWithAStopped("", "west")
	if s.sequence(moveXOffA) == nil {
		t.Fatal("the replica was moved while it was online")
	}
	testkit.Must(s.commit([]byte(`{"ops":[{"op":"put","table":"t","segment":"x","partition":0,"content":"new","replicas":["a","b"]}]}`)))
	expectRefusal(t, s.sequence(moveXOffA), refusal.NeedsForce, "zone or tier")
	testkit.Check(s.sequence(declareADown))
	testkit.Check(s.sequence(moveXOffA))
}

func TestAMoveLeavesAZoneItsWholePartitionOnAStoppedServer(t *testing.T) {
	s := zonedWithAStopped(`,"policy":"strict_groups"`, "east")
	s.run("start a")
	if s.sequence(moveXOffA) == nil {
		t.Fatal("the partition was split while its server ran")
	}
	s.run("stop a")
	expectRefusal(t, s.sequence(moveXOffA), refusal.NeedsForce, "all of partition 0")
}

func TestAPartitionOnAStoppedServerIsNoBarToOtherChanges(t *testing.T) {
	for name, changes := range map[string][]string{
		"it moves whole":            {moveXOffA + `,{"op":"move","table":"t","segment":"y","from":"a","to":"c"}`},
		"it gains a segment":        {`{"op":"add","table":"t","segment":"z","partition":0,"replicas":["b"]}`},
		"it gains a replica":        {`{"op":"replicas","table":"t","segment":"x","replicas":["a","b","c"]}`},
		"the server is given up on": {declareADown, moveXOffA},
	} {
		t.Run(name, func(t *testing.T) {
			zonedWithAStopped(`,"policy":"strict_groups"`, "east").must(t, changes...)
		})
	}
}
