package merge

import (
	"testing"

	"github.com/tidemark/tidemark/internal/testkit"
)

func TestAWholeRowKeepsTheSignOfAFloatsZero(t *testing.T) {
	var m Merger
	spec := parse(t, `{"order":["a","b"]}`)
	results := [][]byte{stream(`[{"a":"-0","b":2,"c":0},{"a":0,"b":1,"c":"-0"},{"a":0,"b":3,"c":0}]`, plain.Float64, plain.Int8, plain.Float32)}
	const want = `[{"a":0,"b":1,"c":-0.0},{"a":-0.0,"b":2,"c":0},{"a":0,"b":3,"c":0}]`
	if got, err := m.Append(nil, spec, results, nil, nil); string(got) != want {
		t.Errorf("as JSON: %s, %v", got, err)
	}
	if _, got := readTable(t, testkit.Must(tableOf(&m, spec, results))); string(got) != `[{"a":0,"b":1,"c":-0},{"a":-0,"b":2,"c":0},{"a":0,"b":3,"c":0}]` {
		t.Errorf("as Arrow: %s", got)
	}
}
