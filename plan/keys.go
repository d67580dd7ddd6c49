package plan

import (
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/partition"
	"github.com/tidemark/tidemark/placement"
)

// partitionsToRead returns the [placement.Filter] partitions for a query's keys
// and partitions, on a table with these settings. None means every partition.
// The result is either partitions itself, or lies in scratch, which may grow.
// Its errors are [ErrBadQuery].
func partitionsToRead(settings placement.Attrs, keys []string, partitions []int32, scratch *[]int32) ([]int32, error) {
	if len(keys) == 0 && (len(partitions) == 0 || len(settings) == 0) {
		return partitions, nil
	}
	layout, err := partition.ParseLayout(settings)
	if err != nil {
		// A later build may know more functions. To read everything is always right.
		return nil, nil //nolint:nilerr // As above.
	}
	for _, p := range partitions {
		if layout.Count > 0 && p >= layout.Count {
			return nil, fmt.Errorf("%w: partition %d is outside the table's %s of %d", ErrBadQuery, p, SettingPartitionCount, layout.Count)
		}
	}
	if len(keys) > 0 && !layout.Places() {
		return nil, fmt.Errorf("%w: keys need the table settings %s and %s", ErrBadQuery, SettingPartitionFunction, SettingPartitionCount)
	}

	all := layout.Widen((*scratch)[:0], partitions)
	numbered := len(all)
	all, err = layout.OfKeys(all, keys)
	*scratch = all
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrBadQuery, err)
	}
	// A function that no samples have borne out says nothing of a key, nor of how one count's partitions map to another's.
	if !layout.Prunes() {
		if len(layout.Former) > 0 {
			return nil, nil
		}
		return partitions, nil
	}
	byNumber, byKey := all[:numbered], all[numbered:]
	if len(byNumber) == 0 || len(byKey) == 0 {
		return all, nil
	}

	// Each of the two narrows the query.
	slices.Sort(byNumber)
	both := slices.DeleteFunc(byKey, func(p int32) bool {
		_, found := slices.BinarySearch(byNumber, p)
		return !found
	})
	if len(both) == 0 {
		// An empty list would mean all. Only segments without a partition can match.
		both = append(both, placement.NoPartition)
	}
	return both, nil
}
