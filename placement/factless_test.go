package placement

import (
	"bytes"
	"fmt"
	"reflect"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/internal/testkit"
)

// historyWithFacts returns a random history, its deltas as a member reads them, and the snapshot after each.
func historyWithFacts(seed uint64, versions int) (start *Snapshot, deltas []*Delta, after []*Snapshot) {
	w := newWorld(seed)
	start = withServers(w.servers...)
	s, m := start, model{}
	for range versions {
		d := w.delta(m)
		for range w.IntN(3) {
			d.Facts = append(d.Facts, Fact{fmt.Sprint("key", w.IntN(5)), []string{"", "a", "b"}[w.IntN(3)]})
		}
		if w.IntN(15) == 0 {
			d.Servers = []Server{{ID: s.NextServerID(), Name: fmt.Sprint("new", s.NextServerID())}}
		}
		s, m = testkit.Must(s.Seal(d)), m.after(d)
		deltas, after = append(deltas, testkit.Must(DecodeDelta(testkit.Must(d.AppendBinary(nil))))), append(after, s)
	}
	return start, deltas, after
}

func TestADeltaWithoutItsFactsLosesNothingElse(t *testing.T) {
	formats := map[byte]bool{}
	for seed := range uint64(8) {
		_, deltas, _ := historyWithFacts(seed, 20)
		for _, d := range deltas {
			encoded := testkit.Must(d.AppendBinary(nil))
			short, kept := WithoutFacts(encoded), slices.Clone(encoded)
			if len(d.Facts) == 0 || len(encoded) > factsWithin {
				continue
			}
			formats[encoded[0]] = true
			want := *d
			want.Facts, want.factsSum = nil, 0
			if got, err := DecodeDelta(short); err != nil || !reflect.DeepEqual(got, &want) || !bytes.Equal(encoded, kept) {
				t.Fatalf("seed %d, version %d: got %+v, %v", seed, d.Version, got, err)
			}
		}
	}
	if !formats[formatFacts] || !formats[formatBounds] {
		t.Errorf("only the formats %v were tried", formats)
	}
}

func TestADamagedDeltaIsNotMendedByLosingItsFacts(t *testing.T) {
	d := &Delta{Tables: []TableDelta{{Name: "t", Put: []Segment{{ID: 1, Name: "s", End: 1}}}}, Facts: []Fact{{"key", "value"}}}
	testkit.Must(Empty(0).Seal(d))
	encoded := testkit.Must(d.AppendBinary(nil))
	for i := range encoded {
		flipped := slices.Clone(encoded)
		flipped[i] ^= 1 << (i % 8)
		for _, damaged := range [][]byte{flipped, encoded[:i]} {
			if !bytes.Equal(WithoutFacts(damaged), damaged) {
				t.Errorf("a delta that is damaged at byte %d was changed", i)
			}
		}
	}
}
