package balance

import (
	"slices"

	"github.com/tidemark/tidemark/placement"
)

// everywhere returns, ascending, where a segment belongs under replicas=all: on each server that
// can take it, or has it and may keep it. A draining server needs it for as long as it has other
// data, since a query of that may join to it.
func (f *fleet) everywhere(t *table, l listing) (target []serverID) {
	for i := range f.servers {
		s, id := &f.servers[i], serverID(i)
		mayKeep := !s.role.leaving() || s.lingering
		if (s.loads() || mayKeep && l.has(id)) && t.locality.allows(s.site) {
			target = append(target, id)
		}
	}
	if !slices.ContainsFunc(target, func(id serverID) bool { return !f.servers[id].role.leaving() }) {
		return nil
	}
	return target[:min(len(target), placement.MaxReplicas)]
}

// loads reports whether a server is given the replicas that belong on it. Of those that
// drain, only a table with replicas=all belongs on any.
func (s *server) loads() bool { return s.role == open || s.lingering && !s.outsider }

// suffices reports whether a target has as many servers as the table asks for.
func (r rules) suffices(target []serverID) bool {
	return len(target) >= r.Replicas || r.Everywhere && len(target) > 0
}
