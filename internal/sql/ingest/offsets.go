package ingest

import (
	"context"
	"errors"
	"fmt"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/sql/kafka"
)

// recordedOffsets returns where the growing segment of each partition starts.
func (t *table) recordedOffsets() ([]int64, error) {
	offsets, seen, begun := make([]int64, len(t.growing)), map[int32]bool{}, 0
	for _, g := range t.growing {
		begun = max(begun, int(g.Partitions)) // So many have had a growing segment, and none may begin twice.
		if int(g.Partition) < len(offsets) {
			offsets[g.Partition], seen[g.Partition] = g.Offset, true
		}
	}
	if len(seen) != begun || len(offsets) != begun || begun == 0 {
		return nil, errors.New("its growing segments were changed by hand, and they were the record of its offsets: revert that change, or drop the table")
	}
	return offsets, nil
}

// errSealing means that Kafka has deleted a growing segment's first records, and its sealer has them. No change is possible before that commits.
var errSealing = errors.New("a sealer has the only copy of some records")

// offsets returns where each partition's growing segment should start. Starts has the first offsets that Kafka has.
// It passes over none, unless an operator has said so. Rescued then adds the rows that sealers had read before the loss.
func (in *Ingester) offsets(ctx context.Context, topic kafka.Topic, starts []int64) (offsets []int64, rescued []client.Op, err error) {
	if !in.table.isOf(topic.Name) {
		return starts, nil, nil
	}
	if offsets, err = in.table.recordedOffsets(); err != nil {
		return nil, nil, err
	}
	remade, skip := topic.CheckID(in.table.growing[0].Place), in.table.settings[settingSkipLost] == "true"
	switch {
	case remade != nil && !skip:
		return nil, nil, remade
	case remade == nil && len(starts) < len(offsets):
		return nil, nil, errors.New("a broker does not know all of the topic's partitions yet")
	}
	offsets = append(offsets, make([]int64, max(0, len(starts)-len(offsets)))...) // A new partition begins at 0.
	reports := in.reports()
	for partition := range topic.Partitions() {
		switch from, start, r := offsets[partition], starts[partition], reports[partition]; {
		case remade != nil || from >= start:
		case r.readTo >= start, r.rescuedTo >= start && !skip:
			return nil, nil, errSealing
		case !skip:
			return nil, nil, fmt.Errorf("%w: offsets %d to %d of partition %d were deleted before they were sealed", kafka.ErrLost, max(from, r.rescuedTo), start-1, partition)
		}
	}
	if !skip {
		return offsets, nil, nil
	}

	for partition, r := range reports {
		offsets[partition] = max(offsets[partition], r.rescuedTo)
		for _, segment := range r.rescued {
			segment.Table = in.Table
			rescued = append(rescued, client.Op{Op: client.OpAdd, Segment: segment})
		}
	}
	if remade != nil {
		return starts, rescued, nil
	}
	ends, err := in.Kafka.Ends(ctx, topic) // A partition that has lost its last records ends before its segment starts.
	for i := range ends {
		offsets[i] = min(max(offsets[i], starts[i]), ends[i])
	}
	return offsets, rescued, err
}
