package copies

import (
	"slices"

	"github.com/tidemark/tidemark/placement"
)

// Needs reports whether, until a server has its replica of a segment online, the stop of one other server could leave
// the routers that would ask it with no replica. If no other server has one for them, a stop can take nothing away.
func (f Fleet) Needs(t *placement.Table, s *placement.Segment, server placement.ServerID) bool {
	if slices.Contains(s.Disabled, server) {
		return false // No load puts it online.
	}
	holders := answering(t, s)
	for _, a := range f.Audiences(t.Settings(), []placement.ServerID{server}) {
		f = f.SeenBy(a)
	}
	others, usable := 0, 0
	for _, id := range holders {
		if other := f.Server(id); id != server && other.Name != "" {
			others++ // One that is down may be back, and be stopped again, before anyone hears of the need.
			if other.State() == placement.Up {
				usable++
			}
		}
	}
	return others > 0 && usable < 2
}

// HasAlone reports whether a server can answer for a segment, and no other can that is not down.
func (f Fleet) HasAlone(t *placement.Table, s *placement.Segment, server placement.ServerID) bool {
	holders := answering(t, s)
	return slices.Contains(holders, server) && !slices.ContainsFunc(holders, func(id placement.ServerID) bool {
		return id != server && f.Server(id).State() != placement.Down
	})
}

// answering returns the servers that can be asked for a segment while they run.
func answering(t *placement.Table, s *placement.Segment) []placement.ServerID {
	if s.Partition != placement.NoPartition && NeedsWholePartitions(t.Settings()) {
		return t.Holders(s.Partition, nil)
	}
	return s.Online
}
