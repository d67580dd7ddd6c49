package pick

import (
	"slices"

	"github.com/tidemark/tidemark/internal/store/servers/copies"
	"github.com/tidemark/tidemark/placement"
)

// A commit keeps a stopped server's place on its sealed segment, but not on the growing one: see [Picker.mayList].
// So the server takes that place when it returns.

// LeftOut returns, ascending, the servers that list a partition's newest sealed segment and not its growing one.
func LeftOut(table *placement.Table, growing *placement.Segment) []placement.ServerID {
	newest := newestBy(table, growing.Partition, placement.NoEnd)
	if newest == nil || newest.Growing {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(copies.Of(newest).Loaded()), func(id placement.ServerID) bool {
		return slices.Contains(growing.Online, id) || slices.Contains(growing.Offline, id)
	})
}

// Rejoins reports whether a server that is [LeftOut] belongs on the growing
// segment. It does wherever no other makes up for it, as in [Picker.keepPlaces].
func (p *Picker) Rejoins(id placement.ServerID, growing *placement.Segment) bool {
	c, listed := p.byID[id], copies.Of(growing).Loaded()
	// A new replica would bring back a segment that a writer has switched off.
	if c == nil || len(listed) == 0 {
		return false
	}
	short := len(listed)+len(growing.Disabled) < p.targets.Replicas
	return p.ownsPartition(id, growing.Partition) || c.up && (short || p.opensZone(listed, c))
}
