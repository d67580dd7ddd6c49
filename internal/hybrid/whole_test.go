package hybrid_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/internal/hybrid"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

func sealed(start, end int64) placement.Segment {
	return placement.Segment{ID: placement.SegmentID(1000*start + end), Name: fmt.Sprint(start, "-", end), Start: start, End: end, Partition: placement.NoPartition}
}

var growing = placement.Segment{ID: 1, Name: "growing", Start: placement.NoStart, End: placement.NoEnd, Partition: placement.NoPartition, Growing: true}

var unranged = placement.Segment{ID: 2, Name: "unranged", Start: placement.NoStart, End: placement.NoEnd, Partition: placement.NoPartition}

func TestTheStoreRecordsWhereALiveTableIsWholeOnceItsStartWouldMislead(t *testing.T) {
	type segments = []placement.Segment
	for name, c := range map[string]struct {
		live      segments
		was       string
		edit      placement.TableDelta
		toHistory segments
		noHistory bool
		want      string
	}{
		"a commit":                      {live: segments{sealed(40, 50)}, edit: placement.TableDelta{Put: segments{sealed(50, 60)}}},
		"a late row":                    {live: segments{sealed(40, 50)}, edit: placement.TableDelta{Put: segments{sealed(1, 60)}}, want: "+40"},
		"another late row":              {live: segments{sealed(5, 50)}, was: "+40", edit: placement.TableDelta{Put: segments{sealed(1, 60)}}, want: "+40"},
		"the first commit":              {live: segments{growing}, edit: placement.TableDelta{Remove: []string{"growing"}, Put: segments{sealed(1, 110)}}, want: "+100"},
		"a compaction":                  {live: segments{sealed(0, 10), sealed(10, 20)}, edit: placement.TableDelta{Remove: []string{"0-10", "10-20"}, Put: segments{sealed(0, 20)}}},
		"a drop with a straight edge":   {live: segments{sealed(0, 10), sealed(10, 95)}, edit: placement.TableDelta{Remove: []string{"0-10"}}},
		"a drop with a ragged edge":     {live: segments{sealed(0, 10), sealed(0, 95)}, edit: placement.TableDelta{Remove: []string{"0-10"}}, want: "+10"},
		"a drop past the boundary":      {live: segments{sealed(80, 99), sealed(0, 95)}, edit: placement.TableDelta{Remove: []string{"80-99"}}, want: "+90"},
		"a drop behind the record":      {live: segments{sealed(0, 10), sealed(20, 95)}, was: "+5", edit: placement.TableDelta{Remove: []string{"0-10"}}, want: "+20"},
		"a drop beside a push":          {live: segments{sealed(0, 95), sealed(92, 99)}, was: "+0", edit: placement.TableDelta{Remove: []string{"92-99"}}, toHistory: segments{sealed(1, 2)}, want: "+0"},
		"a drop beside an add":          {live: segments{sealed(0, 10), sealed(0, 95)}, edit: placement.TableDelta{Remove: []string{"0-10"}, Put: segments{sealed(95, 99)}}, want: "+10"},
		"the last sealed one's drop":    {live: segments{sealed(0, 10), growing}, edit: placement.TableDelta{Remove: []string{"0-10"}}, want: "+10"},
		"the drop of a pushed day":      {live: segments{sealed(90, 100), sealed(100, 110), growing}, was: "+0", edit: placement.TableDelta{Remove: []string{"90-100"}}, want: "+0"},
		"that drop with no record":      {live: segments{sealed(90, 100), sealed(100, 110), growing}, edit: placement.TableDelta{Remove: []string{"90-100"}}, want: "+90"},
		"a drop beside an unranged add": {live: segments{sealed(0, 10), sealed(0, 95)}, edit: placement.TableDelta{Remove: []string{"0-10"}, Put: segments{unranged}}, want: "+10"},
		"the drop of every segment":     {live: segments{sealed(0, 60)}, was: "+5", edit: placement.TableDelta{Remove: []string{"0-60"}}},
		"a refill with a late row":      {was: "100", edit: placement.TableDelta{Put: segments{sealed(80, 110)}}, want: "100"},
		"a late row's drop":             {live: segments{unranged, sealed(100, 110), sealed(10, 11)}, was: "90", edit: placement.TableDelta{Remove: []string{"10-11"}}, want: "90"},
		"a drop before a stray":         {live: segments{sealed(90, 100), sealed(600, 601)}, was: "90", edit: placement.TableDelta{Remove: []string{"90-100"}}, want: "90"},
		"a stream's start":              {was: "50", edit: placement.TableDelta{Put: segments{growing}}, want: "50"},
		"a drop ahead of the push":      {live: segments{sealed(100, 110), sealed(110, 120), growing}, was: "+5", edit: placement.TableDelta{Remove: []string{"100-110"}}, want: "+5"},
		"the last partition's drop":     {live: segments{sealed(80, 90), sealed(100, 110)}, was: "+5", edit: placement.TableDelta{Remove: []string{"80-90"}}, want: "+100"},
		"a late row before any push":    {live: segments{sealed(40, 50)}, noHistory: true, edit: placement.TableDelta{Put: segments{sealed(1, 60)}}, want: "+40"},
		"the live table is made again":  {live: segments{sealed(0, 10)}, was: "+5", edit: placement.TableDelta{Drop: true, Put: segments{sealed(20, 30)}}, want: "+20"},
	} {
		settings := placement.Attrs{"history_table": "old", "live_table": "new", "boundary_lag": "10ms"}
		if c.was != "" {
			settings["whole_from"] = c.was
		}
		history := segments{sealed(0, 100)}
		if c.noHistory {
			history = nil
		}
		before := testkit.Must(placement.Empty(0).Seal(&placement.Delta{Tables: []placement.TableDelta{
			{Name: "h", Settings: settings}, {Name: "old", Settings: placement.Attrs{}, Put: history}, {Name: "new", Settings: placement.Attrs{}, Put: slices.Clone(c.live)},
		}}))
		c.edit.Name = "new"
		delta := &placement.Delta{Tables: []placement.TableDelta{c.edit, {Name: "old", Put: c.toHistory}}}
		if got := testkit.Must(before.Seal(hybrid.NoteWhole(before, delta))).Table("h").Settings()["whole_from"]; got != c.want {
			t.Errorf("after %s, whole_from is %q, want %q", name, got, c.want)
		}
	}
}
