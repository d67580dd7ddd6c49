package ops

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/store/servers/copies"
	"github.com/tidemark/tidemark/placement"
)

// checkDrain judges the head as it will be once the server has been stopped.
func (d *Draft) checkDrain(server placement.Server) error {
	before, after := copies.FleetOf(d.head).Crediting(server.ID), copies.FleetOf(d.head).Drained(server.ID)
	var stranded int
	var example string
	var batch placement.Batch
	for t := range d.head.Tables() {
		var partitions []int32 // That the server has a part of, if the table needs them whole.
		whole := copies.NeedsWholePartitions(t.Settings())
		t.Scan(placement.Filter{}, &batch, func(b *placement.Batch) bool {
			for _, g := range b.Groups {
				online := b.Online(g)
				if !slices.Contains(online, server.ID) && !slices.Contains(b.Offline(g), server.ID) {
					continue
				}
				disabled := b.Disabled(nil, g)
				if strands(server.ID, before, after, online, disabled) || before.DrainBars(after, t.Settings(), server.ID, online) {
					stranded += int(g.To - g.From)
					example = cmp.Or(example, fmt.Sprintf("%q in table %q", b.Name(int(g.From)), t.Name()))
				}
				if whole && g.Partition != placement.NoPartition {
					partitions = append(partitions, g.Partition)
				}
			}
			return true
		})
		for _, partition := range slices.Compact(partitions) {
			holders := t.Holders(partition, nil)
			last := slices.Contains(holders, server.ID) && !after.AnyUsable(holders) || before.DrainBars(after, t.Settings(), server.ID, holders)
			if stranded == 0 && last {
				return fmt.Errorf("server %q is the last usable one with all of partition %d of table %q, which its policy needs; give another all of it first", server.Name, partition, t.Name())
			}
		}
	}
	if stranded > 0 {
		return fmt.Errorf("server %q has the last usable replica of %d segments, such as %s; move them first", server.Name, stranded, example)
	}
	if !server.Alive {
		return CheckUnasked(d.head, server)
	}
	return nil
}

// strands reports whether a server's own copy of a segment has no stand-in. A
// loss that is only due to other draining servers is not held against it.
func strands(id placement.ServerID, before, after copies.Fleet, online, disabled []placement.ServerID) bool {
	own := []placement.ServerID{id}
	var its copies.Safety
	switch {
	case slices.Contains(online, id):
		its = before.Safety(own, nil)
	case slices.Contains(disabled, id):
		its = before.Safety(nil, own)
	}
	return its.Loss(after.Safety(online, disabled)) != copies.NoLoss
}
