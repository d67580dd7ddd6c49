package balance

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidemark/tidemark/placement"
)

func TestBandsSpreadAPartitionFromTheirBeginningAndLeaveOlderDataAlone(t *testing.T) {
	w, hour := newWorld(t, plain(8)...), time.Hour.Milliseconds()
	var segments []placement.Segment
	for i := range int64(4 * 96) {
		segments = append(segments, placement.Segment{Name: fmt.Sprint("g", i), Start: i / 4 * hour, End: (i/4 + 1) * hour, Partition: int32(i % 4), Online: ring(8, 2)(int(i % 4 * 2))})
	}
	w.put("t", segments...)
	w.set("t", "replicas=2 group_size=4 group_band=8h group_band_from=1970-01-03T16:00:00Z")
	w.says(w.settle(), "")
	w.says(fmt.Sprint(w.weights()), "[96 96 96 96 96 96 96 96]")
	reach := func(from, to int64, partitions ...int32) string {
		var ids []serverID
		for s := range w.head.Table("t").Select(placement.Filter{Start: from * hour, End: to * hour, Partitions: partitions}) {
			ids = append(ids, s.Online...)
		}
		slices.Sort(ids)
		return fmt.Sprint(slices.Compact(ids))
	}
	w.says(reach(0, 64, 1), "[2 3]")
	w.says(reach(64, 72, 1), "[4 5]")
	w.says(reach(64, 96, 1), "[0 1 2 3 4 5 6 7]")
	w.says(reach(73, 74), "[0 1 2 3 4 5 6 7]")

	w.set("t", "replicas=2 group_size=4 group_band=8h group_band_from=1970-01-03T16:00:00Z policy=strict_groups")
	w.says(w.settle(), "")
	w.says(reach(0, 96, 1), "[2 3]")
}

func TestASegmentThatMovesToItsShardLeavesNoCopyBehindInAWarmPartition(t *testing.T) {
	w, light := grouped(t, "group_size=4", plain(8)...), demand{0.5, 8}
	p := newPlanner()
	w.endure(light, 10, p)
	if w.extra() > 0 {
		t.Fatalf("a light demand got %d extra replicas", w.extra())
	}
	w.set("t", "replicas=2 group_size=4 group_band=1h group_band_from=1970-01-01T00:00:01Z")
	w.endure(light, 100, p)
	if newest := w.newest(1)[0]; w.extra() > 0 || slices.Contains(newest.Online, 0) {
		t.Errorf("%d replicas are extra, and the newest segment is on %v", w.extra(), newest.Online)
	}
}
