package lines

import (
	"slices"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/placement"
)

// Asked returns s as a writer had asked for it. Only replicas that a writer switched off
// are offline, and not those that are loading or lagging.
func Asked(table string, s placement.Segment, name Names) client.Segment {
	s.Online = slices.DeleteFunc(slices.Concat(s.Online, s.Offline), func(id placement.ServerID) bool { return slices.Contains(s.Disabled, id) })
	s.Offline = s.Disabled
	return Segment(table, &s, name)
}
