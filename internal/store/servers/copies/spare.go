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
	holders := s.Online
	if s.Partition != placement.NoPartition && NeedsWholePartitions(t.Settings()) {
		holders = t.Holders(s.Partition, nil)
	}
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
