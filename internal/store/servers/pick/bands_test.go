package pick

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

const hour = int64(time.Hour / time.Millisecond)

// bandedTable grows by one segment a change. It has four shards on three of 24 servers each, and bands of 8 hours from hour 40.
type bandedTable struct {
	Table
	head *placement.Snapshot
}

func newBandedTable() *bandedTable {
	table := tableOf(0, 24, placement.Attrs{"replicas": "3", "group_size": "4", "group_band": "8h", "group_band_from": "1970-01-02T16:00:00Z"})
	return &bandedTable{table, testkit.Must(placement.Empty(0).Seal(&placement.Delta{Servers: table.Servers}))}
}

// add returns the segment's shard and servers. It gets those that are named as well as those that are picked.
func (b *bandedTable) add(partition int32, at int64, also ...placement.ServerID) (int32, []placement.ServerID) {
	b.Seed++
	s := placement.Segment{ID: b.Seed, Name: fmt.Sprint("s", b.Seed), Partition: partition, Start: at * hour, End: (at + 1) * hour}
	p := New(b.Table)
	s.Online = slices.Sorted(slices.Values(append(p.For(&s, nil, nil), also...)))
	b.head = testkit.Must(b.head.Seal(&placement.Delta{Tables: []placement.TableDelta{{Name: "t", Put: []placement.Segment{s}}}}))
	b.Segments = b.head.Table("t")
	return p.shard(&s), s.Online
}

func TestUnderBandsEachPartitionVisitsEveryShardAndAShardKeepsItsServers(t *testing.T) {
	for name, c := range map[string]struct {
		partitions []int32
		every      int64
	}{
		"one for each shard":    {[]int32{0, 1, 2, 3}, 1},
		"the last comes first":  {[]int32{3, 2, 1, 0}, 1},
		"several in a shard":    {[]int32{0, 1, 2, 3, 4, 5, 6, 7, 8, 9}, 1},
		"fewer than shards":     {[]int32{0, 1}, 1},
		"only one":              {[]int32{2}, 1},
		"numbered from far on":  {[]int32{1000, 1001, 1002, 1003}, 1},
		"bands with no segment": {[]int32{0, 1, 2, 3}, 24},
	} {
		table, ofShard, visited := newBandedTable(), map[int32][]placement.ServerID{}, map[int32]bool{}
		for at := int64(0); at < 200; at += c.every {
			for _, partition := range c.partitions {
				shard, ids := table.add(partition, at)
				if ofShard[shard] == nil {
					ofShard[shard] = ids
				}
				if !slices.Equal(ids, ofShard[shard]) || at < 40 && shard != partition%4 {
					t.Fatalf("%s: hour %d of partition %d goes to %v in shard %d, which is on %v", name, at, partition, ids, shard, ofShard[shard])
				}
				if partition == c.partitions[0] {
					visited[shard] = true
				}
			}
		}
		if len(visited) != 4 {
			t.Errorf("%s: a partition was in the shards %v", name, visited)
		}
	}
}

func TestExtraCopiesFollowTheirPartitionFromBandToBand(t *testing.T) {
	table, ofShard := newBandedTable(), map[int32][]placement.ServerID{}
	var extra []placement.ServerID
	for at := range int64(100) {
		for partition := range int32(4) {
			if at == 44 && partition == 1 {
				for id := range placement.ServerID(24) {
					if len(extra) < 2 && !slices.Contains(slices.Concat(ofShard[0], ofShard[1], ofShard[2], ofShard[3]), id) {
						extra = append(extra, id)
					}
				}
				table.add(partition, at, extra...)
				continue
			}
			shard, ids := table.add(partition, at)
			if at == 0 {
				ofShard[shard] = ids
			}
			want := ofShard[shard]
			if partition == 1 {
				want = slices.Sorted(slices.Values(slices.Concat(want, extra)))
			}
			if !slices.Equal(ids, want) {
				t.Fatalf("hour %d of partition %d goes to %v, want %v", at, partition, ids, want)
			}
		}
	}
}

func TestAStreamStaysOnItsServersWhileItsSealedSegmentsMoveOn(t *testing.T) {
	table, ofShard := newBandedTable(), map[int32][]placement.ServerID{}
	for partition := range int32(4) {
		_, ofShard[partition] = table.add(partition, 0)
	}
	live := placement.Segment{ID: 99, Name: "live", Growing: true, Start: placement.NoStart, End: placement.NoEnd, Online: ofShard[0]}
	table.Segments = testkit.Must(table.head.Seal(&placement.Delta{Tables: []placement.TableDelta{{Name: "t", Put: []placement.Segment{live}}}})).Table("t")
	p, following := New(table.Table), live
	following.Name = "next"
	sealed := p.For(&placement.Segment{Name: "sealed", Start: 50 * hour, End: 51 * hour}, &live, nil)
	if successor := p.For(&following, &live, nil); !slices.Equal(sealed, ofShard[2]) || !slices.Equal(successor, ofShard[0]) {
		t.Errorf("they go to %v and %v, and the shards are on %v", sealed, successor, ofShard)
	}
}

func TestAShardThatOnlyAHotPartitionHasBeenInKeepsItsOwnServers(t *testing.T) {
	for _, from := range []int64{0, 41} { // Before the bands, and in the first.
		table := newBandedTable()
		own, hot := []placement.ServerID{20, 21, 22}, []placement.ServerID{0, 1, 20, 21, 22}
		put := []placement.Segment{
			{ID: 1, Name: "cool", Partition: 1, Start: from * hour, End: (from + 1) * hour, Online: own},
			{ID: 2, Name: "hot", Partition: 1, Start: (from + 1) * hour, End: (from + 2) * hour, Online: hot},
		}
		table.Segments = testkit.Must(table.head.Seal(&placement.Delta{Tables: []placement.TableDelta{{Name: "t", Put: put}}})).Table("t")
		if ids := New(table.Table).For(&placement.Segment{Name: "new", Partition: 5, Start: from * hour}, nil, nil); !slices.Equal(ids, own) {
			t.Errorf("from hour %d, another partition of the shard goes to %v, want %v", from, ids, own)
		}
	}
}
