package sequencer

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/placement"
)

func TestASegmentThatTheLastReleaseCommittedIsNotSkippedByAnotherColumnsRange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &scenario{world: newWorld(), t: t}
		s.elect()
		defer func() { s.resign() }()
		s.settle()
		unchecked := placement.TableDelta{Name: "t", Settings: placement.Attrs{ // As 31564537 commits it.
			"x_sql1_00": `{"time":"ts","unit":"s","key":"k"}`, "partition_function": "modulo", "partition_count": "8", "partition_former": "modulo/2",
		}}
		for name, content := range map[string]string{
			"sound":  "1?time=TS&unit=s&key=k&scheme=modulo/8",
			"former": "1?time=ts&unit=s&key=k&scheme=modulo/2",
			"lost":   "",
			"time":   "1?time=seen&unit=s&key=k&scheme=modulo/8",
			"unit":   "1?time=ts&unit=ms&key=k&scheme=modulo/8",
			"key":    "1?time=ts&unit=s&key=j&scheme=modulo/8",
			"scheme": "1?time=ts&unit=s&key=k&scheme=modulo/4",
		} {
			unchecked.Put = append(unchecked.Put, placement.Segment{ID: uint64(100 + len(unchecked.Put)), Name: name, Content: content, End: 10, Partition: 1})
		}
		sure(s.seq.CommitOwn(t.Context(), func(*placement.Snapshot) (*placement.Delta, error) {
			return &placement.Delta{Tables: []placement.TableDelta{unchecked}}, nil
		}))
		s.elect()
		time.Sleep(time.Second)

		_, head := s.history.Head()
		var anyTime, anyKey []string
		for segment := range head.Table("t").All() {
			if segment.Start == placement.NoStart && segment.End == placement.NoEnd {
				anyTime = append(anyTime, segment.Name)
			}
			if segment.Partition == placement.NoPartition {
				anyKey = append(anyKey, segment.Name)
			}
		}
		if settings := head.Table("t").Settings(); settings["x_sql1_00"] != `{"key":"k"}` || len(settings) != len(unchecked.Settings) {
			t.Errorf("the table should have lost only its time, and has %v", settings)
		}
		slices.Sort(anyKey)
		if len(anyTime) > 0 || !slices.Equal(anyKey, []string{"key", "scheme"}) {
			t.Errorf("%q match every time, and %q every key", anyTime, anyKey)
		}
	})
}
