package ops_test

import (
	"testing"

	"github.com/tidemark/tidemark/internal/store/refusal"
	"github.com/tidemark/tidemark/internal/testkit"
)

const (
	requireLocal = `{"op":"table","table":"t","settings":{"require_zone":"local"}}`
	requireHot   = `{"op":"table","table":"t","settings":{"require_tier":"hot"}}`
	drainC       = `{"op":"drain","server":"c"}`
	trimXToAAndC = `{"op":"replicas","table":"t","segment":"x","replicas":["a","c"]}`
)

// labelled has a cold server a in the east, and hot ones b and c in the west. Segments x and y are of one partition.
func labelled(t *testing.T, serversOfX, serversOfY string) *scenario {
	s := newScenario()
	s.must(t,
		`{"op":"server","server":"a","zone":"east","tier":"cold"},{"op":"server","server":"b","zone":"west","tier":"hot"},{"op":"server","server":"c","zone":"west","tier":"hot"}`,
		`{"op":"add","table":"t","segment":"x","partition":0,"replicas":[`+serversOfX+`]},{"op":"add","table":"t","segment":"y","partition":0,"replicas":[`+serversOfY+`]}`)
	return s
}

func TestARequirementIsJudgedAsIfAStoppedOrReloadingServerWereBack(t *testing.T) {
	for _, fault := range []string{"stop a", "lose a"} {
		for name, c := range map[string]struct{ serversOfY, change string }{"tier": {`"a"`, requireHot}, "zone": {`"b"`, requireLocal}} {
			t.Run(fault+"/"+name, func(t *testing.T) {
				s := labelled(t, `"a","b"`, c.serversOfY)
				s.run(fault)
				expectRefusal(t, s.sequence(c.change), refusal.NeedsForce, `such as "y"`)

				s = labelled(t, `"a","b"`, `"a","b"`)
				s.run(fault)
				s.must(t, c.change)
			})
		}
	}
}

func TestAZoneThatIsDeclaredDownIsNoBarToRequiringTheLocalOne(t *testing.T) {
	labelled(t, `"a","b"`, `"b"`).must(t, declareADown, requireLocal)
}

func TestAZoneThatGainsItsFirstReplicaCountsInTheSameChange(t *testing.T) {
	for name, gain := range map[string]string{
		"a replica": `{"op":"replicas","table":"t","segment":"x","replicas":["a","b","c"]}`,
		"a segment": `{"op":"add","table":"t","segment":"z","replicas":["a","b"]}`,
		"a server":  `{"op":"server","server":"c","zone":"east"}`,
	} {
		t.Run(name, func(t *testing.T) {
			expectRefusal(t, labelled(t, `"b","c"`, `"b"`).sequence(gain+","+requireLocal), refusal.NeedsForce, `zone "east"`)
		})
	}
}

func TestADrainedServerStandsInForNoOtherInARequiredZoneOrTier(t *testing.T) {
	for _, requirement := range []string{requireLocal, requireHot} {
		s := labelled(t, `"a","b","c"`, `"a","b","c"`)
		s.must(t, requirement, drainC)
		expectRefusal(t, s.sequence(trimXToAAndC), refusal.NeedsForce, "draining")
		expectRefusal(t, s.sequence(`{"op":"replace","table":"t","drop":["x"],"add":[{"segment":"z","replicas":["a","c"]}]}`), refusal.NeedsForce, "draining")
		s.run("stop b")
		expectRefusal(t, s.sequence(trimXToAAndC), refusal.NeedsForce, "draining")
		s.run("start b")
		s.must(t, `{"op":"replicas","table":"t","segment":"x","replicas":["a","b"]}`)
	}
}

func TestADrainedServerStandsInForNoOtherWithAWholePartition(t *testing.T) {
	const strict = `{"op":"table","table":"t","settings":{"policy":"strict_groups"}}`
	s := labelled(t, `"b","c"`, `"b","c"`)
	s.must(t, strict, drainC)
	expectRefusal(t, s.sequence(trimXToAAndC), refusal.NeedsForce, "all of partition 0")
	s.must(t, trimXToAAndC+`,{"op":"move","table":"t","segment":"y","from":"b","to":"a"}`)
}

func TestARequirementLeavesAStrictPartitionAServerWithAllOfIt(t *testing.T) {
	s := labelled(t, `"a","b"`, `"a","c"`)
	s.must(t, `{"op":"table","table":"t","settings":{"policy":"strict_groups"}}`)
	testkit.KnownBug(t, "a requirement bars the only server with all of a strict partition", s.sequence(requireHot) == nil)
}
