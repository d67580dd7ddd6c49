package main

import "slices"

// abandons reports whether ops would leave a segment to servers that may not have it for long: external
// ones alone, where a real one was listed, or draining ones with no other real one that is usable.
func (c *checker) abandons(ops []op, version int64, usable func(server string) bool) bool {
	draining := func(server string) bool { return c.declared[server].at(version) == "draining" }
	stays := func(server string) bool { return !external(server) && !draining(server) && usable(server) }
	changed, _ := c.effectAt(ops, version)
	for k, s := range changed {
		if s == nil {
			continue
		}
		if old := c.segmentAt(k, version); old != nil && len(s.listed()) > 0 && allOf(s.listed(), external) && !allOf(old.listed(), external) {
			return true
		}
		if slices.ContainsFunc(s.Replicas, draining) && !slices.ContainsFunc(s.Replicas, stays) {
			return true
		}
	}
	return false
}
