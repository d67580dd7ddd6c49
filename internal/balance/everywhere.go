package balance

import "github.com/tidemark/tidemark/placement"

// everywhere returns, ascending, where a segment belongs under replicas=all: on each server that can take it, or has it and may keep it.
func (f *fleet) everywhere(t *table, l listing) (target []serverID) {
	for i := range f.servers {
		s, id := &f.servers[i], serverID(i)
		if (s.role == open || !s.role.leaving() && l.has(id)) && t.locality.allows(s.site) {
			target = append(target, id)
		}
	}
	return target[:min(len(target), placement.MaxReplicas)]
}

// suffices reports whether a target has as many servers as the table asks for.
func (r rules) suffices(target []serverID) bool {
	return len(target) >= r.Replicas || r.Everywhere && len(target) > 0
}
