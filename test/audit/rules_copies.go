package main

import "slices"

// A change abandons a segment if it leaves it to servers that may not have it for long: external ones alone,
// where a real one was listed, or draining ones, where it had another or they are new to it. That needs force.
// The record does not show all that the store knows, so one function excuses a refusal and another demands one.

func (c *checker) isDraining(server string, version int64) bool {
	return c.declared[server].at(version) == "draining"
}

func leftToOutsiders(old, s *segment) bool {
	return old != nil && len(s.listed()) > 0 && allOf(s.listed(), external) && !allOf(old.listed(), external)
}

// strandsSuccessor reports whether a replace drops a segment that can be queried, and adds one on down servers alone.
func (c *checker) strandsSuccessor(ops []op, version int64) bool {
	down := func(server string) bool { return c.states[server].at(version) == "down" }
	stranded := func(l line) bool { return len(l.Replicas) > 0 && allOf(l.Replicas, down) }
	return slices.ContainsFunc(ops, func(o op) bool {
		queried := func(name string) bool { return !allOf(c.online(key{o.Table, name}, version), down) }
		return o.Op == "replace" && slices.ContainsFunc(o.Drop, queried) && slices.ContainsFunc(o.Add, stranded)
	})
}

// mayAbandon reports whether ops could abandon a segment. A late load is no excuse: that gets 503.
func (c *checker) mayAbandon(ops []op, version int64) bool {
	draining := func(server string) bool { return c.isDraining(server, version) }
	lasting := func(server string) bool { return !external(server) && !draining(server) }
	changed, _ := c.effectAt(ops, version)
	for k, s := range changed {
		old, logged := c.segmentAt(k, version), c.logged[k].at(version)
		if s == nil || old != nil && !differ(&old.line, &s.line) {
			continue
		}
		standsIn := func(server string) bool {
			awaited := logged != nil && slices.Contains(logged.Offline, server)
			return lasting(server) && c.states[server].at(version) != "down" && !awaited
		}
		newcomer := func(server string) bool { return old == nil || !slices.Contains(old.listed(), server) }
		worse := slices.ContainsFunc(s.Replicas, newcomer) || old != nil && slices.ContainsFunc(old.listed(), lasting)
		if leftToOutsiders(old, s) || worse && slices.ContainsFunc(s.Replicas, draining) && !slices.ContainsFunc(s.Replicas, standsIn) {
			return true
		}
	}
	return false
}

// abandoned reports whether the ops that made a version certainly abandoned a segment.
func (c *checker) abandoned(ops []op, version int64) bool {
	before := version - 1
	draining := func(server string) bool { return c.isDraining(server, before) && c.isDraining(server, version) }
	running := func(server string) bool { return !external(server) && c.states[server].at(before) != "down" }
	lasting := func(server string) bool { return running(server) && !c.isDraining(server, before) }
	changed, _ := c.effectAt(ops, before)
	var known []string // A successor is not new to the servers of what it replaces.
	for k := range changed {
		if old := c.segmentAt(k, before); old != nil {
			known = append(known, old.listed()...)
		}
	}
	newcomer := func(server string) bool { return !slices.Contains(known, server) }
	for k, s := range changed {
		was, is := c.logged[k].at(before), c.logged[k].at(version)
		if s == nil || is == nil {
			continue
		}
		worse := slices.ContainsFunc(is.Replicas, newcomer) || was != nil && slices.ContainsFunc(was.Replicas, lasting)
		if leftToOutsiders(c.segmentAt(k, before), s) || worse && slices.ContainsFunc(is.Replicas, running) && allOf(is.listed(), draining) {
			return true
		}
	}
	return false
}
