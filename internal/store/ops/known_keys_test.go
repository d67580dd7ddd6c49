package ops_test

import (
	"testing"

	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/plan"
)

func TestAKeyFindsItsRowsAfterAProducerThatSendsNoKeyChangesItsFunction(t *testing.T) {
	s := newScenario()
	s.must(t, `{"op":"add","table":"t","segment":"before","partition":2,"key":"14","replicas":["a"]}`,
		`{"op":"table","table":"t","settings":{"partition_function":"modulo","partition_count":4},"from_rows":true}`)
	// The new function puts key 14 in partition 3.
	const after = `{"op":"add","table":"t","segment":"after","partition":3,"replicas":["a"]`
	if s.sequence(after+`,"key":"14"}`) == nil {
		t.Fatal("a key that disagrees was accepted")
	}
	err := s.sequence(after + `}`)
	var read plan.Plan
	testkit.Check(new(plan.Planner).Plan(s.head, plan.Query{Table: "t", Keys: []string{"14"}}, &read))
	if len(read.Assignments) != 1 {
		t.Fatalf("the plan asks %+v", read.Assignments)
	}
	testkit.KnownBug(t, "a segment that came with no key is pruned by a function that its producer has left", err == nil && len(read.Assignments[0].IDs) == 1)
}
