package router

import (
	"time"

	"github.com/tidemark/tidemark/placement"
)

// RestedSince reports whether plans have avoided a server at or after a time, for a failure or for silence, and it has yet to reply.
//
// Internal use only.
func (r *Router) RestedSince(id placement.ServerID, since time.Time) bool {
	return r.coordinator.RestedSince(id, since)
}
