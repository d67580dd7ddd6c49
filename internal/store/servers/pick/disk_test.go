package pick

import (
	"slices"
	"testing"

	"github.com/tidemark/tidemark/placement"
)

func TestAServerThatIsLowOnDiskIsPickedOnlyIfNoOtherCanBe(t *testing.T) {
	for _, settings := range []placement.Attrs{{"replicas": "3"}, {"replicas": "3", "group_size": "2"}} {
		table := tableOf(50, 6, settings)
		low := New(table).For(next(0), nil, nil)[0]
		table.Fills[low].LowDisk = true
		for n, p := 0, New(table); n < 200; n++ {
			if got := p.For(next(n), nil, nil); len(got) != 3 || slices.Contains(got, low) {
				t.Fatalf("with %v, and server %d low, it picks %v", settings, low, got)
			}
		}
		for i := range table.Fills {
			table.Fills[i].LowDisk = true
		}
		if got := New(table).For(next(0), nil, nil); len(got) != 3 {
			t.Errorf("with %v, and every server low, it picks %v", settings, got)
		}
	}
}
