package bulk

import (
	"fmt"
	"testing"

	"github.com/tidemark/tidemark/internal/protocol/logentry"
	"github.com/tidemark/tidemark/internal/store/refusal"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

func TestARevertOfSwitchesThatItCannotHoldIsRefused(t *testing.T) {
	const size = 100
	generation := func(version uint64) (segments []placement.Segment) {
		for i := range uint64(size) {
			segments = append(segments, placement.Segment{ID: version*size + i + 1, Name: fmt.Sprint(i), End: 1})
		}
		return segments
	}
	switches := func(tables ...string) (entries []logentry.Entry) {
		var at logentry.Position
		for _, table := range tables {
			delta := &placement.Delta{Version: at.Version + 1}
			testkit.Must(placement.Empty(at.Version).Seal(delta))
			e := logentry.New(at, nil, testkit.Must(delta.AppendBinary(nil)))
			w := testkit.Must(placement.NewSwitch(table, generation(at.Version), generation(e.Version)))
			e.Switches = func() ([]placement.Switch, error) { return []placement.Switch{w}, nil }
			entries, at = append(entries, e), e.Position()
		}
		return entries
	}
	for name, c := range map[string]struct {
		tables  []string
		limit   int
		refused bool
	}{
		"two of a table, at the limit":   {[]string{"t", "t"}, 2 * size, false},
		"two of a table, past the limit": {[]string{"t", "t"}, 2*size - 1, true},
		"lone ones are not held":         {[]string{"t", "u"}, 0, false},
		"nor beside two that are":        {[]string{"t", "u", "t"}, 2 * size, false},
	} {
		_, err := readRunWithin(switches(c.tables...), c.limit)
		if refusal.Is(err, refusal.TooLarge) != c.refused || (err != nil) != c.refused {
			t.Errorf("%s: got %v", name, err)
		}
	}
}
