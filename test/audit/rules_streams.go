package main

import (
	"cmp"
	"encoding/json"
	"slices"
	"time"
)

// noticed bounds how long a replica's lag takes to show: a report, a version, and its way to a router.
const noticed = time.Second + lagLimit

// checkStream holds an answer's rows to the stream itself. Of the placement it needs nothing.
func (c *checker) checkStream(x *exchange, t *times) {
	a := &x.Answer
	var read []stretch
	for _, result := range a.Results {
		var some []stretch
		if err := json.Unmarshal(result, &some); err != nil {
			c.blame("streams", x, "no engine gave this result (%v)", err)
		}
		read = append(read, some...)
	}
	var least int64
	for _, s := range read {
		if s.Progress == 0 {
			continue
		}
		least = min(cmp.Or(least, s.Progress), s.Progress)
		if s.At-c.Began < x.From {
			c.blame("shared", x, "%q was read at %v, before the query was sent", s.Segment, s.At-c.Began)
		}
		c.checkLaggard(x, s, t)
	}
	if a.Progress != least || a.Status == "complete" && least == 0 {
		c.blame("streams", x, "progress is %d, and the least of its replies is %d", a.Progress, least)
	}
	slices.SortFunc(read, func(a, b stretch) int { return cmp.Compare(a.From, b.From) })
	from, to := offsets(x.Query.Start, x.Query.End)
	for partition := range int64(streamPartitions) {
		next, whole := max(from, c.Date), a.Status == "complete" && (x.Query.Partitions == nil || slices.Contains(x.Query.Partitions, partition))
		for _, s := range read {
			if s.Partition != partition || s.From >= s.To {
				continue
			}
			if s.From < next || whole && s.From > next {
				c.blame("streams", x, "partition %d has rows twice, or lacks some, between %d and %d", partition, s.From, next)
			}
			next = s.To
		}
		if whole && next < min(to, a.Progress+1) {
			c.blame("streams", x, "partition %d ends at %d, before progress %d", partition, next, a.Progress)
		}
	}
}

func (c *checker) stalled(server string, during span) bool {
	return slices.ContainsFunc(c.Stalls, func(s stall) bool { return s.Server == server && s.overlaps(during) })
}

// stalledThrough reports whether the server's consumers stood still for all of the time.
func (c *checker) stalledThrough(server string, during span) bool {
	return slices.ContainsFunc(c.Stalls, func(s stall) bool { return s.Server == server && s.contains(during) })
}

// keptUp reports whether a server had neither a fault nor a stall.
func (c *checker) keptUp(server string, during span, t *times) bool {
	return !t.troubled(server, during) && !c.stalled(server, during)
}

// checkLaggard forbids reading a replica that has long been behind another.
func (c *checker) checkLaggard(x *exchange, read stretch, t *times) {
	version, lately := *x.Answer.Version, span{x.From - maxLag - noticed, x.To}
	if !c.stalledThrough(read.Server, span{lately.From, x.From}) || t.troubled("store", lately) || t.troubled(x.Router, lately) {
		return
	}
	for _, other := range c.online(key{clicks, read.Segment}, version) {
		if c.keptUp(other, lately, t) && !c.declaredDown(other, t.seen.before(lately.From), version) {
			c.blame("laggard", x, "%q was read from %s, although %s had kept up", read.Segment, read.Server, other)
			return
		}
	}
}

// declaredDown reports whether the operator had the server down at any of these versions.
func (c *checker) declaredDown(server string, from, to int64) bool {
	for version := from; version <= to; version++ {
		if c.declared[server].at(version) == "down" {
			return true
		}
	}
	return false
}

// checkLagging judges a version, made within the window, by the growing replicas that it took offline. It returns their number.
func (c *checker) checkLagging(entry logLine, window span, t *times) (taken int) {
	window.From -= noticed
	for _, l := range entry.Put {
		before := c.logged[l.key].at(entry.Version - 1)
		if !l.Growing || before == nil {
			continue
		}
		for _, server := range l.Offline {
			if !slices.Contains(before.Replicas, server) || t.troubled(server, window) {
				continue
			}
			taken++
			long := func(s stall) bool { return s.Server == server && s.overlaps(window) && s.To-s.From > maxLag/2 }
			if !slices.ContainsFunc(c.Stalls, long) {
				c.fail("laggard", "version %d, made within %v, took %s offline, which had kept up: %s", entry.Version, window, server, brief(l))
			} else if len(c.online(l.key, entry.Version)) == 0 && c.states[server].at(entry.Version) != "down" {
				c.fail("laggard", "version %d took the last online replica offline for its lag: %s", entry.Version, brief(l))
			}
		}
	}
	return taken
}

// checkStandIn forbids giving up a replica that has kept up for one that is stalled.
func (c *checker) checkStandIn(w *write, a attempt, t *times) {
	o, during := w.Change.Ops[0], span{sentAt(w) - noticed/2, a.To}
	if o.Table != clicks || t.troubled("store", during) {
		return
	}
	stalled := func(server string) bool { return c.stalledThrough(server, during) }
	keptUp := func(server string) bool { return c.keptUp(server, during, t) }
	switch last := len(o.Add) - 1; {
	case o.Op == "move" && stalled(o.To) && keptUp(o.From) && slices.Contains(c.online(o.key, a.Version-1), o.From),
		last >= 0 && o.Add[last].Growing && allOf(o.Add[last].Replicas, stalled) && slices.ContainsFunc(c.online(key{clicks, o.Drop[0]}, a.Version-1), keptUp):
		c.fail("laggard", "version %d gave up a growing replica for one that was not as far along: %s", a.Version, brief(w))
	}
}

// mayLag reports whether a change waited for a growing replica on a stalled server.
func (c *checker) mayLag(ops []op, during span) bool {
	during.From -= time.Second // A report takes so long.
	stalled := func(server string) bool { return c.stalled(server, during) }
	o := ops[0]
	return o.Table == clicks && (stalled(o.To) || slices.ContainsFunc(o.Add, func(l line) bool { return l.Growing && slices.ContainsFunc(l.Replicas, stalled) }))
}
