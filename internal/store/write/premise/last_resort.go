package premise

import (
	"slices"

	"github.com/tidemark/tidemark/internal/store/write/stage"
	"github.com/tidemark/tidemark/placement"
)

// isLastResort reports whether the edit only changed which of a growing segment's replicas
// are offline for lag. The store adds such edits to a writer's version, and no writer chose them.
func (e Edit) isLastResort() bool {
	servers := func(s *placement.Segment) []placement.ServerID {
		return slices.Sorted(slices.Values(slices.Concat(s.Online, s.Offline)))
	}
	return e.SameData() && e.After.Growing && stage.SameDescription(e.Before, e.After) &&
		slices.Equal(e.Before.Disabled, e.After.Disabled) && slices.Equal(servers(e.Before), servers(e.After))
}
