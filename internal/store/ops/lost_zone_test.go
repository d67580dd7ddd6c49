package ops_test

import (
	"testing"

	"github.com/tidemark/tidemark/internal/store/refusal"
	"github.com/tidemark/tidemark/internal/testkit"
)

const retireA = `{"op":"retire_server","server":"a"}`

func TestAZonesLastServerIsRetiredOnceItIsDeclaredDown(t *testing.T) {
	for _, policy := range []string{"", `,"policy":"strict_groups"`} {
		s := zonedWithAStopped(policy, "west")
		expectRefusal(t, s.sequence(retireA), refusal.NeedsForce, "declare the server down first")
		s.must(t, declareADown, retireA)
	}
}

func TestAServerThatIsDeclaredDownIsNotRetiredWithALastCopy(t *testing.T) {
	s := zonedWithAStopped("", "west")
	testkit.Check(s.sequence(declareADown))
	s.run("stop b")
	expectRefusal(t, s.sequence(retireA), refusal.NeedsForce, `last online replica of segment "x" in table "t"; set force`)
}

func TestAServerThatIsDeclaredDownIsNotRetiredWithTheLastWholePartition(t *testing.T) {
	s := zonedWithAStopped(`,"policy":"strict_groups"`, "west")
	s.must(t, `body {"force":true,"ops":[{"op":"move","table":"t","segment":"x","from":"b","to":"c"}]}`, declareADown)
	expectRefusal(t, s.sequence(retireA), refusal.NeedsForce, "all of partition 0")
}
