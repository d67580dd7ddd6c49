package ops_test

import (
	"testing"

	"github.com/tidemark/tidemark/internal/store/ops"
	"github.com/tidemark/tidemark/placement"
)

// Either change of each pair is safe alone, so the one that waits must be judged again after the other.
func TestAVerdictDoesNotOutliveAChangeThatItDoesNotName(t *testing.T) {
	const setUp = `{"op":"server","server":"a","zone":"north"},{"op":"add","table":"t","segment":"s","partition":0,"replicas":["a","b"]}`
	for name, test := range map[string]struct{ policy, waits, passes string }{
		"a label and a requirement": {
			"balanced",
			`{"op":"server","server":"a","zone":"south"}`,
			`{"op":"table","table":"t","settings":{"require_zone":"north"}}`,
		},
		"two additions to a strict partition": {
			"strict_groups",
			`{"op":"add","table":"t","segment":"x","partition":0,"replicas":["a"]}`,
			`{"op":"add","table":"t","segment":"y","partition":0,"replicas":["b"]}`,
		},
	} {
		s := newScenario()
		s.run(setUp + `,{"op":"table","table":"t","settings":{"policy":"` + test.policy + `"}}`)
		draft := func(op string) *ops.Draft {
			change, err := ops.Parse([]byte(`{"ops":[` + op + `]}`))
			if err != nil {
				t.Fatal(err)
			}
			d, err := change.Evaluate(s.head, s.nextID)
			if err != nil {
				t.Fatal(err)
			}
			return d
		}
		waiting := draft(test.waits)
		delta, err := draft(test.passes).Delta(func(placement.ServerID, placement.SegmentID) bool { return true })
		if err != nil {
			t.Fatal(err)
		}
		recent := ops.NewRecent(s.head.Version())
		delta.Version = s.head.Version() + 1
		recent.Note(delta)
		if recent.Spares(waiting) {
			t.Errorf("%s: the second would commit on a verdict from before the first", name)
		}
	}
}
