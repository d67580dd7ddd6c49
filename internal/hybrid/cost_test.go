package hybrid_test

import (
	"fmt"
	"runtime"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/internal/hybrid"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

// Bytes allocated stand for work, since they do not depend on the machine's load.
func TestTheWorkOfJudgingAChangeGrowsNoFasterThanItsSegments(t *testing.T) {
	const day = int64(24 * 60 * 60 * 1000)
	type segments = []placement.Segment
	var id placement.SegmentID
	one := func(partition int, start, end, rows int64) placement.Segment {
		id++
		return placement.Segment{ID: id, Name: fmt.Sprint(id), Start: start, End: end, Rows: rows, Partition: int32(partition), Growing: end == placement.NoEnd}
	}
	// each makes a segment for each of n partitions. No two that are finished have one range.
	each := func(n int, start, end, rows int64) (made segments) {
		for p := range n {
			made = append(made, one(p, start, end, rows))
			if end != placement.NoEnd {
				start++
			}
		}
		return made
	}
	// loose makes segments with no partition that lie apart within a day.
	loose := func(n int, start int64) (made segments) {
		for i, step := int64(0), day/int64(n); i < int64(n); i++ {
			made = append(made, one(int(placement.NoPartition), start+i*step, start+(i+1)*step-1, 1))
		}
		return made
	}
	type change struct {
		alike                    bool
		live, pushed, gone, came segments
	}
	for name, shape := range map[string]func(n int) change{
		"a push beside a stream with no partitions": func(n int) change {
			return change{live: slices.Concat(loose(4*n, 2*day), loose(4*n, 3*day)), pushed: each(n, 3*day, 4*day, 1)}
		},
		"a push beside segments from before the stream had partitions": func(n int) change {
			return change{alike: true, live: slices.Concat(loose(4*n, 2*day), loose(4*n, 3*day)), pushed: each(n, 3*day, 4*day, 1)}
		},
		"a push over a quiet day": func(n int) change {
			return change{live: slices.Concat(loose(n, 2*day), loose(4*n, 4*day)), pushed: each(n, 3*day, 5*day, 4)}
		},
		"a compaction that merges partitions": func(n int) change {
			return change{live: loose(1, 2*day), gone: each(n, 3*day, 3*day+int64(n), 1), came: loose(4*n, 3*day)}
		},
		"a compaction that makes partitions": func(n int) change {
			return change{live: loose(1, 3*day), gone: loose(4*n, 3*day), came: each(n, 3*day, 4*day, 4)}
		},
		"a commit in each partition": func(n int) change {
			return change{live: append(loose(1, 3*day), each(n, placement.NoStart, placement.NoEnd, 0)...), came: each(n, 4*day, 5*day, 1)}
		},
		"the deletion of a day": func(n int) change {
			return change{live: loose(4*n, 2*day), gone: loose(4*n, 3*day)}
		},
		"the drop of each growing segment": func(n int) change {
			return change{live: append(loose(4*n, 3*day), one(int(placement.NoPartition), 2*day, 3*day, 1)), gone: each(n, placement.NoStart, placement.NoEnd, 0)}
		},
	} {
		work := func(n int) uint64 {
			c, history, live := shape(n), placement.Attrs{"partition_function": "modulo", "partition_count": fmt.Sprint(n)}, placement.Attrs{}
			if c.alike {
				live = history
			}
			before := testkit.Must(placement.Empty(0).Seal(&placement.Delta{Tables: []placement.TableDelta{
				{Name: "h", Settings: placement.Attrs{"history_table": "old", "live_table": "new"}},
				{Name: "old", Settings: history, Put: segments{one(int(placement.NoPartition), 0, 3*day, 0)}},
				{Name: "new", Settings: live, Put: slices.Concat(c.live, c.gone)},
			}}))
			edit := placement.TableDelta{Name: "new", Put: c.came}
			for _, s := range c.gone {
				edit.Remove = append(edit.Remove, s.Name)
			}
			after := testkit.Must(before.Seal(&placement.Delta{Tables: []placement.TableDelta{edit, {Name: "old", Put: c.pushed}}}))
			var from, to runtime.MemStats
			runtime.ReadMemStats(&from)
			if err := hybrid.Check(before, after, "h", false); err != nil {
				t.Errorf("%s: %v", name, err)
			}
			runtime.ReadMemStats(&to)
			return to.TotalAlloc - from.TotalAlloc
		}
		if small, large := work(64), work(512); large > 24*small {
			t.Errorf("%s: 8 times the segments take %d times the memory, %d MB", name, large/small, large>>20)
		}
	}
}
