package holdings

import (
	"maps"
	"math"
	"reflect"
	"testing"
	"time"
)

func TestProgressIsNeverInTheFuture(t *testing.T) {
	got, err := ReadProgress(ProgressOf(map[uint64]int64{1: 5, math.MaxUint64: math.MaxInt64, 3: math.MinInt64}), time.UnixMilli(9))
	if want := (map[uint64]int64{1: 5, math.MaxUint64: 9, 3: 0}); err != nil || !maps.Equal(got, want) {
		t.Errorf("got %v, %v, want %v", got, err, want)
	}
}

func TestAMessageSaysWhichSegmentsAreGrowing(t *testing.T) {
	segments := []Segment{{ID: 1}, {ID: 2, Growing: true}}
	for _, m := range []Message{{Kind: Load}, {Kind: Load, Urgency: 3}, {Kind: Orphans}} {
		m.Segments = segments
		if got, err := decode(m.append(nil)); err != nil || got.Urgency != m.Urgency || !reflect.DeepEqual(got.Segments, segments) {
			t.Errorf("%+v became %+v, %v", m, got, err)
		}
	}
}
