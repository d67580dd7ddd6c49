package scatter

import (
	"time"

	"github.com/tidemark/tidemark/placement"
)

// RestedSince reports whether a server has rested at or after a time, for a failure or for silence, and has yet to reply.
//
// Internal use only.
func (c *Coordinator) RestedSince(id placement.ServerID, since time.Time) bool {
	return c.servers.Of(id).Resting(c.instant(since))
}
