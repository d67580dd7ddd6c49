package copies_test

import (
	"testing"

	"github.com/tidemark/tidemark/internal/store/servers/copies"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

func TestASwitchMayAddAStrictSegmentThatItsWriterSetOffline(t *testing.T) {
	a, b := []placement.ServerID{0}, []placement.ServerID{1}
	tableOf := func(segments ...placement.Segment) *placement.Table {
		for i := range segments {
			segments[i].ID, segments[i].End = uint64(i+1), 1
		}
		return testkit.Must(placement.Empty(0).Seal(&placement.Delta{
			Servers: []placement.Server{{ID: 0, Name: "a"}, {ID: 1, Name: "b"}},
			Tables:  []placement.TableDelta{{Name: "t", Put: segments}},
		})).Table("t")
	}
	fleet := copies.Fleet{Server: func(id placement.ServerID) placement.Server { return placement.Server{ID: id, Alive: true} }}
	old, off := placement.Segment{Name: "old", Online: a}, placement.Segment{Name: "off", Offline: a, Disabled: a}
	for name, c := range map[string]struct {
		after *placement.Table
		split bool
	}{
		"set offline":           {tableOf(old, off), false},
		"not loaded":            {tableOf(old, placement.Segment{Name: "late", Offline: a}), true},
		"beside one that split": {tableOf(old, off, placement.Segment{Name: "far", Online: b}), true},
		"not new":               {tableOf(placement.Segment{Name: "old", Offline: a, Disabled: a}), true},
	} {
		if _, split := fleet.SplitBy(placement.Attrs{plan.SettingPolicy: plan.StrictGroups}, tableOf(old), c.after); split != c.split {
			t.Errorf("%s: split is %v", name, split)
		}
	}
}
