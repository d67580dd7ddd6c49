package roster

import (
	"testing"

	"github.com/tidemark/tidemark/placement"
)

func TestAGrowingCopyIsNoSpareForAnotherOffset(t *testing.T) {
	for _, growing := range []bool{false, true} {
		key := func(uri string) dataKey {
			return keyOf(describe("t", &placement.Segment{Name: "s", Content: "c", URI: uri, Growing: growing}))
		}
		if same := key("s#0") == key("s#9"); same == growing {
			t.Errorf("growing is %v, and two uris' being the same data is %v", growing, same)
		}
	}
}
