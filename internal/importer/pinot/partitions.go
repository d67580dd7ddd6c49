package pinot

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/client"
)

// A segment may have two numbers. Its metadata has the partition of a column's values, by
// which keys prune. Its name has the partition of the stream that it came from, by which
// Pinot keeps rows with one primary key together. They agree only if the stream's producer
// hashes as the table's config does, and that shows only over the whole table.

// streamsApart is what Pinot adds to the partitions of each further stream of one table.
const streamsApart = 10_000

// pending is a segment that waits for the rest of its table.
type pending struct {
	client.Segment
	line    int
	growing bool
}

// settlePartitions gives each segment the number that it keeps.
func (t *table) settlePartitions() error {
	// Pinot labels a consuming segment with its stream's partition before it has any row.
	keyed := t.config.prunesByPartition() && !t.unkeyed
	for _, s := range t.pending {
		if stream, _ := streamOf(s.Name); s.growing && (!keyed || !t.hasCommitted[stream/streamsApart]) {
			s.Partition = nil
		}
		t.FromRows = t.FromRows || !s.growing && s.Partition != nil
	}
	if !t.config.needsWholePartitions() {
		return nil
	}

	// With no number, a segment would be read on any replica, which may disagree about replaced rows.
	for _, s := range t.pending {
		stream, named := streamOf(s.Name)
		switch {
		case named:
			t.byStream = t.byStream || s.Partition == nil || *s.Partition != stream
			s.Partition = &stream
		case s.Partition == nil:
			return fmt.Errorf("segment %q is of a table with upserts, and neither its name nor its metadata gives its partition", s.Name)
		}
	}
	if !t.config.upserts() {
		t.releaseColdSegments()
	}
	return nil
}

// noteCommitted takes in what a segment's rows show of whether its stream is keyed by the partitioned column.
func (t *table) noteCommitted(s *client.Segment) {
	stream, named := streamOf(s.Name)
	if !named {
		return
	}
	t.hasCommitted[stream/streamsApart] = true
	if s.Partition == nil || *s.Partition != stream%streamsApart {
		t.unkeyed = true
	}
}

// releaseColdSegments takes the number from each segment of a dedup table that lacks any of its stream's
// servers, as on a colder tier. Perhaps no server has its whole partition, and none needs to: duplicates
// were dropped as they arrived. Pinot's brokers tie together only segments that have the same servers.
func (t *table) releaseColdSegments() {
	servers := func(s *pending) []string { return slices.Concat(s.Replicas, s.Offline) }
	newest, sequences := map[int32]*pending{}, map[int32]int{}
	for _, s := range t.pending {
		if _, sequence, ok := splitRealtimeName(s.Name); ok && sequence >= sequences[*s.Partition] {
			newest[*s.Partition], sequences[*s.Partition] = s, sequence
		}
	}
	for _, s := range t.pending {
		head := newest[*s.Partition]
		if head != nil && slices.ContainsFunc(servers(head), func(name string) bool { return !slices.Contains(servers(s), name) }) {
			s.Partition = nil
		}
	}
}

// prunesByPartition reports whether Pinot's brokers skip segments by their partitions.
func (c tableConfig) prunesByPartition() bool {
	if c.Routing.SegmentPrunerTypes == nil { // The older way to say so.
		return strings.EqualFold(c.Routing.RoutingTableBuilderName, "PartitionAware"+c.TableType)
	}
	return slices.ContainsFunc(c.Routing.SegmentPrunerTypes, func(kind string) bool { return strings.EqualFold(kind, "partition") })
}
