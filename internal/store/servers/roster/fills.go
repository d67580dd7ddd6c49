package roster

import (
	"time"

	"github.com/tidemark/tidemark/internal/store/servers/pick"
)

// Fills says, by id, how full each server is.
func (r *Roster) Fills() []pick.Fill {
	r.mu.Lock()
	defer r.mu.Unlock()
	fills := make([]pick.Fill, len(r.byID))
	for id, s := range r.byID {
		if s != nil {
			fills[id] = pick.Fill{
				Replicas: int(r.listingOf(s).digest.Count) + len(s.pins),
				Failing:  s.session != nil && len(s.session.problems) > 0,
				LowDisk:  s.link != nil && s.link.disk().Low(),
				Overdue:  time.Since(s.overdueAt) < shunFor || s.quiet(),
			}
		}
	}
	return fills
}
