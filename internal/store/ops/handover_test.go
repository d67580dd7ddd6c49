package ops_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/store/ops"
)

func TestASuccessorAwaitsEverySegmentWhoseRowsItMayTake(t *testing.T) {
	for _, test := range []struct{ ends, begins, want string }{
		{"0 1", "0 1", "[[1] [2]]"},
		{"null", "0", "[[1]]"},
		{"0", "null", "[[1]]"},
		{"0", "0 1", "[[1] [1]]"},
		{"0 1", "0", "[[1 2]]"},
	} {
		line := func(name, partition string) string {
			return fmt.Sprintf(`{"op":"add","table":"t","segment":%q,"partition":%s,"growing":true,"replicas":["a"]}`, name, partition)
		}
		s := newScenario()
		var commit []string
		for _, partition := range strings.Fields(test.ends) {
			s.run(line("old"+partition, partition))
			commit = append(commit, `{"op":"drop","table":"t","segment":"old`+partition+`"}`)
		}
		for _, partition := range strings.Fields(test.begins) {
			commit = append(commit, line("new"+partition, partition))
		}
		standsFor := func(body string) string {
			change, err := ops.Parse([]byte(body))
			if err != nil {
				t.Fatal(err)
			}
			draft, err := change.Evaluate(s.head, s.nextID)
			if err != nil {
				t.Fatal(err)
			}
			var all [][]uint64
			for l := range draft.Loads() {
				all = append(all, l.StandsFor)
			}
			return fmt.Sprint(all)
		}
		list := `"ops":[` + strings.Join(commit, ",") + `]}`
		if got := standsFor(`{` + list); got != test.want {
			t.Errorf("from partitions %s to %s, a change's loads stand for %s, want %s", test.ends, test.begins, got, test.want)
		}
		s.run(`body {"stage":{"step":"begin","token":"k","tables":["t"]},"ops":[]}`)
		s.run(`body {"stage":{"step":"fill","token":"k"},` + list)
		if got := standsFor(`{"stage":{"step":"switch","token":"k","tables":["t"]},"ops":[]}`); got != test.want {
			t.Errorf("from partitions %s to %s, a switch's loads stand for %s, want %s", test.ends, test.begins, got, test.want)
		}
	}
}
