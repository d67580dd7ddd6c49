package merge

import (
	"errors"
	"fmt"
	"testing"

	"github.com/tidemark/tidemark/internal/query/slab"
)

// patience is a Budget that stops a merge once that has asked so many times, as when its client leaves.
type patience int

func (p *patience) Reserve(int) bool {
	*p--
	return *p >= 0
}

func TestAMergeThatIsStoppedAnywhereGivesNoArrayBackTwice(t *testing.T) {
	spec, result := parse(t, `{"by":["k"]}`), []byte(`[{}`)
	for k := range 33_000 { // enough to outgrow a table that was borrowed
		result = fmt.Appendf(result, `,{"k":%d}`, k)
	}
	result = append(result, ']')
	for asks := 0; ; asks++ {
		var m Merger
		m.Begin(spec)
		m.Pace(nil, new(patience(asks)))
		err := m.Add(result)
		m.Abandon()
		lent := map[*byte]bool{}
		for range 4 {
			first := &slab.Get(leastLent)[0]
			if lent[first] {
				t.Fatalf("after a merge that was stopped at ask %d, one buffer was lent twice", asks)
			}
			lent[first] = true
		}
		if err == nil && asks > 0 {
			return
		} else if !errors.Is(err, ErrNoRoom) {
			t.Fatalf("at ask %d: %v", asks, err)
		}
	}
}
