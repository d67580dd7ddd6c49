package pick

import (
	"fmt"
	"testing"

	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

// tableOf has segments on three each of so many servers, in three zones.
func tableOf(segments, servers int, settings placement.Attrs) Table {
	t := Table{Settings: settings, Fills: make([]Fill, servers)}
	for id := range placement.ServerID(servers) {
		t.Servers = append(t.Servers, placement.Server{ID: id, Name: fmt.Sprint(id), Alive: true, Attrs: placement.Attrs{"zone": fmt.Sprint(id % 3)}})
	}
	put := make([]placement.Segment, segments)
	for i := range put {
		first := placement.ServerID(3 * i % servers)
		put[i] = placement.Segment{ID: uint64(i), Name: fmt.Sprint("s", i), Start: int64(i), End: int64(i + 1), Online: []placement.ServerID{first, first + 1, first + 2}}
	}
	delta := &placement.Delta{Servers: t.Servers, Tables: []placement.TableDelta{{Name: "t", Put: put}}}
	t.Segments = testkit.Must(placement.Empty(0).Seal(delta)).Table("t")
	return t
}

func next(n int) *placement.Segment {
	return &placement.Segment{Name: fmt.Sprint("new", n), Start: 1e9}
}

func TestServersFillByCapacityAndOneThatFailsItsLoadsIsPassedOver(t *testing.T) {
	table := tableOf(2, 6, placement.Attrs{"replicas": "1"})
	table.Fills[5].Failing = true
	for i := range table.Servers {
		table.Servers[i].Attrs["capacity"] = "1TB"
	}
	table.Servers[0].Attrs["capacity"] = "4TB"
	p, counts := New(table), make([]int, 6)
	for n := range 800 {
		s := next(n)
		s.Partition = 1
		counts[p.For(s, nil, nil)[0]]++
	}
	if counts[5] > 0 || counts[0] < 350 || counts[0] > 450 {
		t.Errorf("servers got %v: the first has half of the room, and the last is failing", counts)
	}
}

func TestAPickThatIsMadeAgainKeepsTheServersThatStillRun(t *testing.T) {
	table := tableOf(100, 60, placement.Attrs{"replicas": "3"})
	first := New(table).For(next(0), nil, nil)
	table.Seed++
	table.Servers[first[0]].Alive = false
	again := New(table).For(next(0), nil, first)
	if kept := placement.Intersect(first, again); len(again) != 3 || len(kept) != 2 {
		t.Errorf("it now picks %v, and keeps %v", again, kept)
	}
}

func BenchmarkOneSegment(b *testing.B) {
	for _, segments := range []int{4000, 400_000} {
		b.Run(fmt.Sprint(segments), func(b *testing.B) {
			table := tableOf(segments, 600, placement.Attrs{"replicas": "3"})
			for b.Loop() {
				table.Seed++
				New(table).For(next(0), nil, nil)
			}
		})
	}
}

// BenchmarkImport is one more segment of a change that has many.
func BenchmarkImport(b *testing.B) {
	p := New(tableOf(4000, 600, placement.Attrs{"replicas": "3"}))
	for b.Loop() {
		p.For(next(0), nil, nil)
	}
}

func TestWithNoBalancerExtraCopiesAreNotHandedOnForEver(t *testing.T) {
	table := tableOf(0, 9, placement.Attrs{"replicas": "3"})
	head := testkit.Must(placement.Empty(0).Seal(&placement.Delta{Servers: table.Servers}))
	ids, withExtra := []placement.ServerID{0, 1, 2, 3, 4, 5}, 0
	for n := range 3 * longestLine {
		s := placement.Segment{ID: uint64(n), Name: fmt.Sprint("s", n), Start: int64(n), End: int64(n + 1), Online: ids}
		head = testkit.Must(head.Seal(&placement.Delta{Tables: []placement.TableDelta{{Name: "t", Put: []placement.Segment{s}}}}))
		withExtra += oneIf(len(ids) > 3)
		table.Segments = head.Table("t")
		ids = New(table).For(next(n), nil, nil)
	}
	if withExtra != longestLine {
		t.Errorf("%d segments have the first one's extra copies, want %d", withExtra, longestLine)
	}
}

func TestACommitHandsExtraCopiesToTheSealedSegmentAndKeepsAShardsLaggingServer(t *testing.T) {
	live := placement.Segment{
		ID: 1, Name: "live", Growing: true, Start: placement.NoStart, End: placement.NoEnd,
		Online: []placement.ServerID{0}, Offline: []placement.ServerID{1},
	}
	hot := placement.Segment{ID: 2, Name: "hot", End: 1, Online: []placement.ServerID{0, 1, 2, 3}}
	commit := func(settings placement.Attrs, has ...placement.Segment) (sealed, successor []placement.ServerID) {
		table := tableOf(0, 60, settings)
		delta := &placement.Delta{Servers: table.Servers, Tables: []placement.TableDelta{{Name: "t", Put: has}}}
		table.Segments = testkit.Must(placement.Empty(0).Seal(delta)).Table("t")
		p, following := New(table), live
		following.Name = "next"
		return p.For(next(0), &live, nil), p.For(&following, &live, nil)
	}
	if sealed, successor := commit(placement.Attrs{"replicas": "2"}, live, hot); len(sealed) != 4 || len(successor) != 2 {
		t.Errorf("after a hot segment they go to %v and %v", sealed, successor)
	}
	if got := fmt.Sprint(commit(placement.Attrs{"replicas": "2", "group_size": "1"}, live)); got != "[0 1] [0 1]" {
		t.Errorf("in a shard they go to %s", got)
	}
}
