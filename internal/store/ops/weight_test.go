package ops_test

import (
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/store/ops"
)

func TestAChangeWeighsItsOpsSegmentsNamesAndTables(t *testing.T) {
	const add = `{"op":"add","table":"t","segment":"{[a]}","replicas":["w","x","y","z"]}`
	for body, want := range map[string]int64{
		`{"ops":[` + add + `]}`:             5,
		`{"ops":[` + add + `,` + add + `]}`: 7,
		`{"ops":[` + add + `,{"op":`:        6,
		`{"ops":[{"op":"drop_table","table":"a"},{"op":"drop_table","table":"b"}]}`:                   8,
		`{"ops":[{"op":"replace","table":"t","drop":["a"],"add":[{"segment":"b"},{"segment":"c"}]}]}`: 7,
		`{"ops":[` + strings.Repeat(`{},`, 2*ops.MaxWeight) + `{}]}`:                                  ops.MaxWeight + 1,
	} {
		if got := ops.Weigh([]byte(body)); got != want {
			t.Errorf("%.100s weighs %d, want %d", body, got, want)
		}
	}
}
