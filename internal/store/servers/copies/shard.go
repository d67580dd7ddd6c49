package copies

import (
	"hash/crc32"

	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

// NoShard is the shard of a segment that is placed by itself.
const NoShard = -1

// Shard says which segments of its table this one must share its servers with.
// strict is [NeedsWholePartitions].
func Shard(t plan.Targets, strict bool, partition int32, start int64, name string) int32 {
	switch {
	case t.GroupSize > 0 && partition == placement.NoPartition:
		return int32(crc32.ChecksumIEEE([]byte(name)) % uint32(t.GroupSize))
	case t.GroupSize > 0:
		return int32((int64(partition) + t.Bands.Of(start)) % int64(t.GroupSize))
	case strict && partition != placement.NoPartition:
		return partition
	}
	return NoShard
}
