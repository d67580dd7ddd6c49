package placement

import (
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/internal/testkit"
)

func TestAReplayGivesWhatApplyingEachDeltaDoes(t *testing.T) {
	for seed := range uint64(6) {
		start, deltas, after := historyWithFacts(seed, 40)
		for _, n := range []int{1, 2, 17, len(deltas)} {
			got, want := testkit.Must(start.Replay(4, deltas[:n])), after[n-1]
			sameFacts := maps.Equal(maps.Collect(got.Facts("")), maps.Collect(want.Facts("")))
			if err := got.Verify(); err != nil || got.Version() != want.Version() || got.Digest() != want.Digest() || !sameFacts {
				t.Fatalf("seed %d, after %d deltas: version %d, digest %x, the same facts %t: %v", seed, n, got.Version(), got.Digest(), sameFacts, err)
			}
		}
	}
}

func TestAReplayRefusesALogThatDoesNotLeadToItsDigests(t *testing.T) {
	start, s := withServers(0), withServers(0)
	var encoded [][]byte
	for i, table := range []string{"a", "b", "a", "a"} {
		// Each put of a table's one segment hides the last, so only a check of that very delta can find a fault in it.
		d := &Delta{Tables: []TableDelta{{Name: table, Put: []Segment{{ID: 1, Name: "s", End: 1, Rows: int64(i)}}}}, Facts: []Fact{{table + "key", "value"}}}
		s = testkit.Must(s.Seal(d))
		encoded = append(encoded, testkit.Must(d.AppendBinary(nil)))
	}
	for name, spoil := range map[string]func([]*Delta) []*Delta{
		"a row":     func(d []*Delta) []*Delta { d[2].Tables[0].Put[0].Rows++; return d },
		"an origin": func(d []*Delta) []*Delta { d[2].Tables[0].Put[0].URI = "other"; return d },
		"a fact":    func(d []*Delta) []*Delta { d[1].Facts[0].Value = "other"; return d },
		"a table":   func(d []*Delta) []*Delta { d[1].Tables = nil; return d },
		"a version": func(d []*Delta) []*Delta { return slices.Delete(d, 2, 3) },
	} {
		var deltas []*Delta
		for _, b := range encoded {
			deltas = append(deltas, testkit.Must(DecodeDelta(b)))
		}
		testkit.Must(start.Replay(2, deltas))
		if _, err := start.Replay(2, spoil(deltas)); !errors.Is(err, ErrDigest) && !errors.Is(err, ErrVersion) {
			t.Errorf("with %s wrong: %v", name, err)
		}
	}
}

func TestAReplayGoesThroughSwitchesAndDrops(t *testing.T) {
	id := SegmentID(0)
	put := func(table string) TableDelta {
		id++
		return TableDelta{Name: table, Put: []Segment{{ID: id, Name: fmt.Sprint("s", id%3), End: 1, URI: fmt.Sprint("uri", id)}}}
	}
	// A table and its next generation share their leaves, and are then edited on different cores.
	next := StagedName("a")
	steps := [][]TableDelta{
		{put("a"), put("b")}, {put("a")},
		{{Name: next, Take: true}}, {put(next)}, {put("a"), put(next)}, {put("b")},
		{{Name: "a", Take: true}, {Name: next, Drop: true}}, {put("a")},
		{{Name: "b", Drop: true}}, {put("b")}, {put("a")},
		{{Name: next, Take: true}}, {put(next)}, {{Name: next, Drop: true}}, {put("a")},
	}
	after := []*Snapshot{withServers(0)}
	var deltas []*Delta
	for i, tables := range steps {
		d := &Delta{Tables: tables}
		after = append(after, testkit.Must(after[i].Seal(d)))
		deltas = append(deltas, testkit.Must(DecodeDelta(testkit.Must(d.AppendBinary(nil)))))
	}
	for from := range deltas {
		for to := from + 1; to <= len(deltas); to++ {
			got, err := after[from].Replay(4, deltas[from:to])
			if err != nil {
				t.Fatalf("from %d to %d: %v", from, to, err)
			}
			for _, name := range []string{"a", "b", next} {
				if got, want := slices.Collect(got.Stored(name).All()), slices.Collect(after[to].Stored(name).All()); !reflect.DeepEqual(got, want) {
					t.Errorf("from %d to %d, table %q has %v; want %v", from, to, name, got, want)
				}
			}
		}
	}
}
