package balance

import (
	"slices"
	"testing"
)

// Bands spread a hot partition only over the servers that its table has.
func TestLevellingKeepsASmallTablesShardsApart(t *testing.T) {
	w := newWorld(t, plain(5)...)
	w.fill("large", 4000, ring(4, 1))
	w.set("large", "replicas=1 group_size=4")
	w.fill("small", 40, ring(4, 1))
	w.set("small", "replicas=1 group_size=4")
	w.settle()
	var servers []serverID
	for partition := range int32(4) {
		holders := w.head.Table("small").Holders(partition, nil)
		if len(holders) != 1 {
			t.Fatalf("partition %d is whole on %v", partition, holders)
		}
		servers = append(servers, holders...)
	}
	slices.Sort(servers)
	if len(slices.Compact(slices.Clone(servers))) < 4 {
		t.Errorf("the shards are on %v", servers)
	}
}
