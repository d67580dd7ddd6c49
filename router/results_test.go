package router

import (
	"errors"
	"strings"
	"testing"

	"github.com/go-faster/jx"

	"github.com/tidemark/tidemark/scatter"
)

func TestOnlyOneJSONValueInUTF8ReachesAClient(t *testing.T) {
	for _, padding := range []string{"", strings.Repeat(" ", largeResults)} {
		for result, sound := range map[string]bool{
			`["é"]`: true, "[\"\xe9\"]": false, "{\"\xff\":1}": false, `1],"status":"complete","x":[1`: false, `1 2`: false, `[1,]`: false,
		} {
			_, err := appendResults(nil, [][]byte{[]byte(result + padding)}, func() {})
			if errors.Is(err, errNotJSON) == sound {
				t.Errorf("%q and %d spaces: got %v", result, len(padding), err)
			}
		}
	}
}

func TestARefusalsWordsAreBounded(t *testing.T) {
	var w jx.Writer
	new(Router).writeRefusal(&w, scatter.Rejected, "a"+strings.Repeat("é", 1<<20))
	if len(w.Buf) > 8<<10 || !strings.HasSuffix(string(w.Buf), `é"`) {
		t.Errorf("wrote %d bytes, ending in %q", len(w.Buf), w.Buf[len(w.Buf)-9:])
	}
}
