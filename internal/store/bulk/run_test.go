package bulk

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/protocol/logentry"
	"github.com/tidemark/tidemark/internal/store/refusal"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

const switchSize = 100

// switchesOf returns a version for each table, which gives new data to the same names.
func switchesOf(tables ...string) (entries []logentry.Entry) {
	generation := func(version uint64) (segments []placement.Segment) {
		for i := range uint64(switchSize) {
			segments = append(segments, placement.Segment{ID: version*switchSize + i + 1, Name: fmt.Sprint(i), End: 1})
		}
		return segments
	}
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

func TestARevertOfSwitchesThatItCannotHoldIsRefused(t *testing.T) {
	for name, c := range map[string]struct {
		tables  []string
		limit   int
		refused bool
	}{
		"two of a table, at the limit":   {[]string{"t", "t"}, switchSize, false},
		"two of a table, past the limit": {[]string{"t", "t"}, switchSize - 1, true},
		"each table's names count":       {[]string{"t", "u", "t", "u"}, 2*switchSize - 1, true},
		"lone ones are not held":         {[]string{"t", "u"}, 0, false},
		"nor beside two that are":        {[]string{"t", "u", "t"}, switchSize, false},
	} {
		_, err := readRunWithin(switchesOf(c.tables...), c.limit)
		if refusal.Is(err, refusal.TooLarge) != c.refused || (err != nil) != c.refused {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestARefusedRevertAdvisesOnlyOnItsOwnTables(t *testing.T) {
	_, err := readRunWithin(switchesOf("t", "lone", "t", "u", "u"), 1)
	if !refusal.Is(err, refusal.TooLarge) {
		t.Fatalf("got %v", err)
	}
	for text, want := range map[string]bool{
		"/v1/placement?table=t&version=0": true, "/v1/placement?table=u&version=0": true, "also undoes": true,
		"lone": false, "export --at": false,
	} {
		if strings.Contains(err.Error(), text) != want {
			t.Errorf("has %q: want %v, in %v", text, want, err)
		}
	}
}
