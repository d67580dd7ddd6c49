package main

import (
	"maps"
	"slices"
	"strings"
	"time"
)

func (c *checker) checkWrite(w *write, t *times) {
	first, acknowledged := w.acknowledged()
	for _, a := range w.Attempts {
		switch {
		case a.open():
			if !t.troubled("store", a.span) {
				c.fail("excuse", "a change got no decision from a store without faults: %s", brief(a))
			}
		case a.Code == "busy":
		case w.Impostor != (a.Code == "id_reused"):
			c.fail("once", "id_reused is for other ops under a used id, and only those: %s", brief(w))
		case w.Impostor:
		case acknowledged && (a.HTTP == 200 || a.From > first.To) && a.Version != first.Version:
			c.fail("once", "a repeat did not get the first version: %s", brief(w))
		case a.Code == "refused_before":
			// The reply that refused the change may have been lost.
			if acknowledged || !slices.ContainsFunc(w.Attempts, func(other attempt) bool { return other.From < a.To && (other.final() || other.open()) }) {
				c.fail("refusal", "no other attempt was refused before %s: %s", brief(a), brief(w))
			}
		case a.HTTP != 200 && !c.refusable(w, a, t):
			c.fail("refusal", "nothing bears out %s for %s", brief(a), brief(w.Change))
		}
	}
	if acknowledged && !w.Impostor && first.Version <= c.head {
		if seen := t.seen.before(sentAt(w)); first.Version <= seen {
			c.fail("order", "%s got version %d, but %d was seen before it was sent", w.Change.ID, first.Version, seen)
		}
		c.checkMade(w, first.Version)
		c.checkStandIn(w, first, t)
	}
}

// checkMade holds a change that was made to its conditions.
func (c *checker) checkMade(w *write, version int64) {
	if since := w.Change.IfVersion; since != 0 && c.changedBetween(w.Change.Ops, since, version-1, true) {
		c.fail("guards", "version %d was made although a segment or server had changed: %s", version, brief(w.Change))
	}
	if !w.Change.Force && c.shrinks(w.Change.Ops, version-1) {
		c.fail("guards", "version %d shrank a table without force", version)
	}
	if code := c.hybridRefusal(w.Change, version-1); code != "" {
		c.fail("guards", "version %d should have been refused as %s, for a hybrid table's sake: %s", version, code, brief(w.Change))
	}
	if !w.Change.Force && c.strands(w.Change.Ops, version-1, func(s *segment, down func(string) bool) bool { return allOf(s.listed(), down) }) {
		c.fail("guards", "version %d left a segment only on down servers, without force: %s", version, brief(w.Change))
	}
	if !w.Change.Force && c.abandoned(w.Change.Ops, version) {
		c.fail("guards", "version %d left a segment only on external or draining servers, without force: %s", version, brief(w.Change))
	}
	// A move cannot change which partition a segment is in, so the one before it can be looked up.
	if o := w.Change.Ops[0]; !w.Change.Force && len(w.Change.Ops) == 1 && o.Op == "move" {
		s := c.segmentAt(o.key, version-1)
		if s != nil && len(c.eligible(s, version-1)) > 0 && c.splits(w.Change.Ops, version-1, func(string) bool { return true }) {
			c.fail("guards", "version %d left no server with a whole partition, without force: %s", version, brief(w.Change))
		}
	}
	changed, _ := c.effectAt(w.Change.Ops, version-1)
	for k, s := range changed {
		if l := c.logged[k].at(version); s != nil && l != nil && c.segmentAt(k, version-1) == nil && len(s.Replicas) > 0 && len(l.Replicas) == 0 {
			c.fail("confirmed", "version %d added %q with no replica confirmed", version, k)
		}
	}
	if last := w.Change.Ops[len(w.Change.Ops)-1]; last.Op == "move" {
		if l := c.logged[last.key].at(version); l != nil && !slices.Contains(l.Replicas, last.To) {
			c.fail("confirmed", "version %d moved %q to a server that had not confirmed", version, last.key)
		}
	}
}

// changedBetween reports whether a segment or server that the ops name was touched in (from, to]. With visibly,
// its line or its declared state must have differed: whether a change that alters nothing counts is left to the store.
func (c *checker) changedBetween(ops []op, from, to int64, visibly bool) bool {
	for _, k := range named(ops) {
		var versions []int64
		if h := c.logged[k]; h != nil {
			versions = h.versions
		}
		if h := c.expected[k.Table][k.Segment]; h != nil {
			versions = slices.Concat(versions, h.versions)
		}
		for _, v := range versions {
			if from < v && v <= to && (!visibly || differ(c.logged[k].at(v-1), c.logged[k].at(v))) {
				return true
			}
		}
	}
	return slices.ContainsFunc(serversNamed(ops), func(server string) bool {
		h := c.declared[server]
		return h != nil && slices.ContainsFunc(h.versions, func(v int64) bool { return from < v && v <= to && (!visibly || h.at(v-1) != h.at(v)) })
	})
}

func serversNamed(ops []op) (names []string) {
	for _, o := range ops {
		names = append(names, o.Server, o.From, o.To)
		for _, l := range append([]line{o.line}, o.Add...) {
			names = slices.Concat(names, l.Replicas, l.Offline)
		}
	}
	return names
}

// differ compares two lines, online replicas included.
func differ(a, b *line) bool {
	if a == nil || b == nil {
		return a != b
	}
	return !sameContent(*a, *b) || !slices.Equal(slices.Sorted(slices.Values(a.Replicas)), slices.Sorted(slices.Values(b.Replicas)))
}

// shrinks reports whether ops would take over 10% and over 1,000 segments from a table.
func (c *checker) shrinks(ops []op, version int64) bool {
	changed, _ := c.effectAt(ops, version)
	lost := map[string]int{}
	for k, s := range changed {
		if c.segmentAt(k, version) != nil {
			lost[k.Table]++
		}
		if s != nil {
			lost[k.Table]--
		}
	}
	for table, n := range lost {
		if n > 1000 && n*10 > len(c.matching(&query{Table: table}, version)) {
			return true
		}
	}
	return false
}

// strands reports whether ops would leave a segment that can be queried in a state that lost accepts.
func (c *checker) strands(ops []op, version int64, lost func(s *segment, down func(string) bool) bool) bool {
	changed, _ := c.effectAt(ops, version)
	down := func(server string) bool { return c.states[server].at(version) == "down" }
	for k, s := range changed {
		if s != nil && len(c.online(k, version)) > 0 && slices.ContainsFunc(s.Replicas, down) && lost(s, down) {
			return true
		}
	}
	return false
}

// entrusts reports whether ops would leave a segment with an external server, and no real one that is usable.
func (c *checker) entrusts(ops []op, version int64, usable func(server string) bool) bool {
	changed, _ := c.effectAt(ops, version)
	for k, s := range changed {
		if s != nil && c.segmentAt(k, version) != nil && slices.ContainsFunc(s.Replicas, external) && !slices.ContainsFunc(s.Replicas, usable) {
			return true
		}
	}
	return false
}

func allOf(names []string, test func(string) bool) bool {
	return !slices.ContainsFunc(names, func(name string) bool { return !test(name) })
}

// refusable reports whether the refusal is true of some version that was the head during the attempt.
func (c *checker) refusable(w *write, a attempt, t *times) bool {
	ops := w.Change.Ops
	unusable := func(s *segment, down func(string) bool) bool {
		return allOf(s.Replicas, func(server string) bool { return down(server) || t.troubled(server, a.span) })
	}
	usable := func(version int64) func(string) bool {
		return func(server string) bool { return c.states[server].at(version) != "down" && !t.troubled(server, a.span) }
	}
	for v := max(c.Base, t.seen.before(a.From)); v <= c.head; v++ {
		if later := c.made[v]; later != nil && sentAt(later) > a.To {
			break
		}
		_, err := c.effectAt(ops, v)
		last := ops[len(ops)-1]
		switch {
		case a.Code == "invalid" && (err != nil || last.Op == "drop_table" && !c.tables[last.Table].at(v) ||
			last.Op == "retire_server" && c.declared[last.Server].at(v) == ""),
			a.Code == "malformed" && slices.ContainsFunc(ops, func(o op) bool { return o.Op == "move" && o.From == o.To }),
			a.Code == "changed" && w.Change.IfVersion != 0 && c.changedBetween(ops, w.Change.IfVersion, v, false),
			a.Code == "needs_force" && !w.Change.Force && (c.shrinks(ops, v) || c.strands(ops, v, unusable) || c.strandsSuccessor(ops, v) || c.entrusts(ops, v, usable(v)) || c.mayAbandon(ops, v) || c.splits(ops, v, usable(v))),
			a.Code != "" && a.Code == c.hybridRefusal(w.Change, v),
			a.Code == "unconfirmed" && (c.mayNotLoad(ops, v, a.span, t) || c.mayLag(ops, a.span)):
			return true
		}
	}
	return false
}

func sentAt(w *write) time.Duration {
	sent := never
	for _, a := range w.Attempts {
		sent = min(sent, a.From)
	}
	return sent
}

// mayNotLoad reports whether the store or a server that the ops name had a fault, or that server was down.
func (c *checker) mayNotLoad(ops []op, version int64, s span, t *times) bool {
	names := map[string]bool{"store": true}
	for _, o := range ops {
		if o.Op == "put" && len(o.listed()) == 0 { // The store may pick any server.
			for name := range t.excuses {
				names[name] = !strings.HasPrefix(name, "router")
			}
			if s := c.segmentAt(o.key, version); s != nil {
				o.Replicas = s.Replicas
			}
		}
		for _, l := range append([]line{o.line, {Replicas: []string{o.To, o.Server}}}, o.Add...) {
			for _, name := range l.Replicas {
				names[name] = true
			}
		}
	}
	return slices.ContainsFunc(slices.Collect(maps.Keys(names)), func(name string) bool {
		return names[name] && t.troubled(name, s) || c.states[name].at(version) == "down"
	})
}

func (c *checker) checkRead(r *read, t *times) {
	if seen := t.seen.before(r.From); r.Asked == 0 && r.Version < seen || r.Asked != 0 && r.Version != r.Asked || r.Version > c.head {
		c.fail("reads", "a read of version %d (0 is the head) gave %d, after %d had been seen", r.Asked, r.Version, seen)
		return
	}
	got := map[key]*line{}
	for _, l := range r.Lines {
		got[l.key] = &l
	}
	count := 0
	for table := range c.expected {
		if r.Table != "" && r.Table != table {
			continue
		}
		for _, s := range c.matching(&query{Table: table}, r.Version) {
			if count++; differ(got[s.key], c.logged[s.key].at(r.Version)) {
				c.fail("reads", "version %d was read as %s, and logged as %s", r.Version, brief(got[s.key]), brief(c.logged[s.key].at(r.Version)))
				return
			}
		}
	}
	if count != len(r.Lines) {
		c.fail("reads", "version %d of %q was read with %d segments, not %d", r.Version, r.Table, len(r.Lines), count)
	}
}

// checkHealing returns how many growing replicas went offline for their lag.
func (c *checker) checkHealing(t *times) (laggards int) {
	if keys := c.unhealed(); len(keys) > 0 {
		c.fail("heals", "%d segments never got all their replicas back, such as %s", len(keys), brief(c.logged[keys[0]].at(c.head)))
	}
	for _, f := range c.Faults {
		if f.Ready == 0 {
			c.fail("heals", "never ready again after %s", brief(f))
		}
	}
	// A version was made after the change before it was sent, and before any client saw it.
	var window span
	for _, entry := range c.Log {
		if w := c.made[entry.Version]; w != nil {
			window.From = max(window.From, sentAt(w))
		}
		window.To = t.seen.reached(entry.Version)
		laggards += c.checkLagging(entry, window, t)
		for server, state := range entry.Servers {
			if state == "down" && c.declared[server].at(entry.Version) != "down" && !t.troubled(server, window) {
				c.fail("excuse", "version %d, made within %v, marked %s down without a fault", entry.Version, window, server)
			}
		}
	}
	return laggards
}
