package pick

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/store/servers/copies"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

var today = time.Date(2027, 1, 5, 0, 0, 0, 0, time.UTC)

func endedAgo(days int, partition int32) *placement.Segment {
	end := today.AddDate(0, 0, -days)
	return &placement.Segment{Name: fmt.Sprint(days, "-", partition), Partition: partition, Start: end.Add(-time.Hour).UnixMilli(), End: end.UnixMilli()}
}

// tiered has no segments. Servers 0 to 5 are hot, 6 to 9 cold, and 10 is another tenant's.
func tiered(settings placement.Attrs) Table {
	settings["age_tiers"] = "hot:3:7d,cold:2"
	t := Table{Settings: settings, Now: today, Fills: make([]Fill, 11)}
	for id, tier := range slices.Concat(slices.Repeat([]string{"hot"}, 6), slices.Repeat([]string{"cold"}, 4), []string{"other"}) {
		t.Servers = append(t.Servers, placement.Server{ID: placement.ServerID(id), Name: fmt.Sprint(id), Alive: true, Attrs: placement.Attrs{"tier": tier}})
	}
	return t
}

func (t Table) tiersFor(s *placement.Segment) string {
	var tiers []string
	for _, id := range New(t).For(s, nil, nil) {
		tiers = append(tiers, t.Servers[id].Attrs["tier"])
	}
	return fmt.Sprint(tiers)
}

func TestASegmentIsPickedForTheTierOfItsAgeOrElseForAnotherOfItsTables(t *testing.T) {
	table := tiered(placement.Attrs{"prefer_tier": "hot"})
	want := func(s *placement.Segment, want string) {
		t.Helper()
		for table.Seed = range uint64(20) {
			if got := table.tiersFor(s); got != want {
				t.Fatalf("%+v goes to %s, want %s", s, got, want)
			}
		}
	}
	want(endedAgo(6, 0), "[hot hot hot]")
	want(endedAgo(7, 0), "[cold cold]")
	want(&placement.Segment{Start: 0, End: placement.NoEnd}, "[hot hot hot]")
	want(&placement.Segment{Start: 0, End: today.Unix()}, "[hot hot hot]")
	table.Servers[6].Alive, table.Fills[7].LowDisk, table.Fills[8].Failing = false, true, true
	want(endedAgo(7, 0), "[hot cold]")
}

func TestEachStageKeepsItsOwnShards(t *testing.T) {
	for _, band := range []string{"off", "1d"} {
		table := tiered(placement.Attrs{"group_size": "2", "group_band": band, "group_band_from": "2026-01-01T00:00:00Z"})
		targets := testkit.Must(plan.ReadTargets(table.Settings))
		head := testkit.Must(placement.Empty(0).Seal(&placement.Delta{Servers: table.Servers}))
		shards := map[string][]placement.ServerID{}
		// Late data comes among the new, a change for each segment.
		for i := range 28 {
			s := endedAgo([]int{6 - i/4, 13 - i/4}[i/2%2], int32(i%2))
			table.Segments, table.Seed = head.Table("t"), uint64(i)
			s.ID, s.Online = uint64(i+1), New(table).For(s, nil, nil)
			shard := fmt.Sprint(i/2%2, copies.Shard(targets, false, s.Partition, s.Start, s.Name))
			if was, known := shards[shard]; known && !slices.Equal(was, s.Online) {
				t.Fatalf("with bands %s, %s goes to %v, and its shard is on %v", band, s.Name, s.Online, was)
			}
			shards[shard] = s.Online
			head = testkit.Must(head.Seal(&placement.Delta{Tables: []placement.TableDelta{{Name: "t", Put: []placement.Segment{*s}}}}))
		}
	}
}

// A change that waits for its loads is worked out again if age_tiers changes meanwhile.
func TestAnEarlierPickOutsideTheTierIsKeptOnlyIfTheTierCannotTakeEveryReplica(t *testing.T) {
	table, cold := tiered(placement.Attrs{}), []placement.ServerID{6, 7}
	if got := New(table).For(endedAgo(6, 0), nil, cold); len(got) != 3 || slices.Max(got) > 5 {
		t.Errorf("a hot segment goes to %v", got)
	}
	for id := range 5 {
		table.Servers[id].Alive = false
	}
	if got := New(table).For(endedAgo(6, 0), nil, cold); !slices.Equal(got, []placement.ServerID{5, 6, 7}) {
		t.Errorf("with one hot server up it goes to %v", got)
	}
}
