package main

import "slices"

// inherited reports whether l is what a writer named, with extra replicas that the store may add. No log says which
// partitions a balancer relieves, so every one is taken to be, if the balancers follow the load.
func (c *checker) inherited(named *segment, l line) bool {
	w := c.made[c.head]
	extras := slices.DeleteFunc(l.listed(), func(server string) bool { return slices.Contains(named.Replicas, server) })
	if w == nil || c.Extra == 0 || l.Growing || len(named.Offline) > 0 || len(named.Replicas) != c.target(l.Table, c.head) ||
		len(extras) == 0 || len(l.listed()) != len(named.Replicas)+len(extras) {
		return false
	}
	among := func(servers []string) func(string) bool {
		return func(server string) bool { return slices.Contains(servers, server) }
	}
	// No extra replica may stand in for the writer's.
	if allOf(named.Replicas, among(l.Offline)) {
		return false
	}
	if before := c.logged[l.key].at(c.head - 1); before != nil && sameData(*before, l) {
		// A segment stays online on some of its old servers, unless it was only to lose one.
		removesOne := allOf(named.Replicas, among(before.listed())) && len(before.Replicas) <= len(named.Replicas)+1
		return w.Change.IfVersion == 0 && !removesOne &&
			allOf(extras, among(before.Replicas)) && allOf(extras, among(l.Replicas)) && len(l.listed()) <= len(before.Replicas)
	}
	return c.hadSince(c.acknowledgedBefore(w), l.Table, func(donor *line) bool {
		now := c.logged[donor.key].at(c.head)
		replaced := now == nil || !sameData(*now, *donor)
		earlier := l.Start == nil || donor.Start == nil || *donor.Start <= *l.Start
		return sameBound(donor.Partition, l.Partition) && (earlier || replaced) && len(donor.listed()) >= len(l.listed()) && allOf(extras, among(donor.listed()))
	})
}

// acknowledgedBefore returns the last version that a writer was told of before w was sent.
func (c *checker) acknowledgedBefore(w *write) int64 {
	for version := c.head - 1; version > c.Base; version-- {
		if other := c.made[version]; other != nil {
			if a, acknowledged := other.acknowledged(); acknowledged && a.To < sentAt(w) {
				return version
			}
		}
	}
	return c.Base
}

// hadSince reports whether a table had such a segment at some version from since up to the one before the head.
func (c *checker) hadSince(since int64, table string, such func(*line) bool) bool {
	for k, states := range c.logged {
		for i, l := range states.values {
			if k.Table == table && l != nil && states.versions[i] < c.head && states.at(max(since, states.versions[i])) == l && such(l) {
				return true
			}
		}
	}
	return false
}
