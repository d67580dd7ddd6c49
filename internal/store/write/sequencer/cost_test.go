package sequencer

import (
	"strings"
	"testing"
)

func TestASmallChangeIsChargedForWhatIsMadeOfIt(t *testing.T) {
	const add = `{"op":"add","table":"t","segment":"s","replicas":["a"]}`
	full := `{"ops":[` + strings.Repeat(add+",", 1000) + add + `]}`
	padded := `{"ops":[` + add + `]}` + strings.Repeat(" ", 1000*len(add+","))
	if got, want := SmallCost([]byte(padded)), int64(len(padded)+RequestCost); got != want {
		t.Errorf("one op and white space cost %d, want %d", got, want)
	}
	if got := SmallCost([]byte(full)); got < 1000*unitCost {
		t.Errorf("a thousand ops in as many bytes cost only %d", got)
	}
}
