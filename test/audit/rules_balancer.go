package main

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
	"time"
)

// settled is how long replicas beyond the target must last to count as extra copies, and not as halves of moves.
const settled = 3 * time.Second

func (entry logLine) byBalancer() bool { return strings.HasPrefix(entry.Writer, "balance:") }

// target is a table's setting of replicas, or 0.
func (c *checker) target(table string, version int64) int {
	n, _ := strconv.Atoi(c.settings[table].at(version).values["replicas"])
	return n
}

// adopt takes a segment's servers from the log, where they were Tidemark's to choose, and judges the choice.
// Its data is still held to what writers said.
func (c *checker) adopt(entry logLine) {
	if entry.byBalancer() {
		for _, k := range entry.Remove {
			if s := c.segmentAt(k, c.head); s == nil || k.Table != aging || *s.End > c.Date+c.Healed.Milliseconds()-retained {
				c.fail("retention", "version %d dropped %s", c.head, brief(s))
			}
			c.expect(k, c.head, nil)
		}
	}
	for _, l := range entry.Put {
		s := c.segmentAt(l.key, c.head)
		switch {
		case s == nil || c.target(l.Table, c.head) == 0:
			continue
		case entry.byBalancer():
			c.checkMove(l)
		case len(s.listed()) == 0:
			if len(slices.Compact(l.listed())) < c.target(l.Table, c.head) || len(l.Replicas) == 0 || slices.ContainsFunc(l.listed(), external) {
				c.fail("picked", "version %d picked too few servers, or an external one, or had none confirm: %s", c.head, brief(l))
			}
		case c.taskOf(entry) == nil && !c.inherited(s, l):
			continue
		}
		relisted := s.line
		relisted.Replicas, relisted.Offline = l.listed(), nil
		c.expect(l.key, c.head, newSegment(relisted))
	}
}

// checkMove judges a balancer's version by what is listed. checkTargets judges it by what is usable.
func (c *checker) checkMove(l line) {
	before := c.logged[l.key].at(c.head - 1)
	if before != nil && len(l.listed()) < min(len(before.listed()), c.target(l.Table, c.head)) || slices.ContainsFunc(l.listed(), external) {
		c.fail("target", "version %d left too few replicas, or one on an external server: %s was %s", c.head, brief(l), brief(before))
	}
}

// checkTargets requires that the balancer takes no usable replica that a segment needs for its target. It cannot
// have known of a server that was marked down in the last 2 s. It returns how many segments the balancer changed.
func (c *checker) checkTargets(t *times) (changed int) {
	for _, entry := range c.Log {
		if !entry.byBalancer() {
			continue
		}
		v := entry.Version
		for _, l := range entry.Put {
			changed++
			usable := 0
			for _, server := range l.Replicas {
				if !allOf(c.statesLately(server, v, t), func(s string) bool { return s == "down" }) {
					usable++
				}
			}
			if usable < min(len(c.online(l.key, v-1)), c.target(l.Table, v)) {
				c.fail("target", "version %d left %d usable replicas: %s was %s", v, usable, brief(l), brief(c.logged[l.key].at(v-1)))
			}
		}
	}
	return changed
}

// statesLately lists the states of a server that a balancer may have acted on in making a version.
func (c *checker) statesLately(server string, version int64, t *times) (states []string) {
	for v := t.seen.before(t.seen.reached(version) - lagLimit); v <= version; v++ {
		states = append(states, c.states[server].at(v))
	}
	return states
}

// checkExtra looks at each stretch with no fault. Replicas beyond the target that lasted through it must be within
// the budget, by count and by size. It returns the most that it saw.
func (c *checker) checkExtra(t *times) (most int) {
	for from := time.Duration(0); from+settled <= c.Healed; from += time.Second {
		if t.anyTrouble(span{from, from + settled}) {
			continue
		}
		first, last := max(c.Base, t.seen.before(from)), max(c.Base, t.seen.before(from+settled))
		sizeOf := c.sizesAt(last)
		var count, size, allCount, allSize float64
		for k, h := range c.logged {
			l := h.at(last)
			if l == nil {
				continue
			}
			least, bytes := len(l.listed()), sizeOf(l)
			allCount, allSize = allCount+float64(least), allSize+float64(least)*bytes
			if c.target(k.Table, last) == 0 {
				continue
			}
			for i, v := range h.versions {
				if v <= last && (i+1 == len(h.versions) || h.versions[i+1] > first) {
					least = min(least, len(cmp.Or(h.values[i], &line{}).listed()))
				}
			}
			if surplus := least - c.target(k.Table, last); surplus > 0 && h.at(first) != nil {
				surplus = max(0, surplus-c.replaced(h, first, t))
				count, size = count+float64(surplus), size+float64(surplus)*bytes
			}
		}
		most = max(most, int(count))
		if count > c.Extra*allCount || size > c.Extra*allSize {
			c.fail("extra", "versions %d to %d have %.0f extra copies among %.0f replicas, with %.0f of %.0f bytes", first, last, count, allCount, size, allSize)
		}
	}
	return most
}

// sizesAt weighs segments, none of which states its bytes: 100 for a row, and at most 1 TiB. One with no rows counts as its table's mean.
func (c *checker) sizesAt(version int64) func(*line) float64 {
	rows, counted := map[string]float64{}, map[string]float64{}
	for k, h := range c.logged {
		if l := h.at(version); l != nil && l.Rows > 0 {
			rows[k.Table] += float64(l.Rows)
			counted[k.Table]++
		}
	}
	return func(l *line) float64 {
		return min(100*cmp.Or(float64(l.Rows), rows[l.Table]/max(1, counted[l.Table])), 1<<40)
	}
}

// replaced counts a segment's replicas whose servers were down or draining when it last gained one, and that it
// still lists. The new one was then a repair, and the old one waits its turn under --rate to be unlisted.
func (c *checker) replaced(h *history[*line], version int64, t *times) (count int) {
	listed := func(v int64) []string { return cmp.Or(h.at(v), &line{}).listed() }
	for _, v := range slices.Backward(h.versions) {
		if v > version || len(listed(v)) <= len(listed(v-1)) {
			continue
		}
		for _, server := range listed(v - 1) {
			if slices.Contains(listed(version), server) && slices.ContainsFunc(c.statesLately(server, v, t), func(s string) bool { return s == "down" || s == "draining" }) {
				count++
			}
		}
		break
	}
	return count
}

// checkSeam requires a complete answer to read each half day that the live table ever had, from exactly one half.
func (c *checker) checkSeam(x *exchange) {
	if x.Answer.Status != "complete" {
		return
	}
	version := *x.Answer.Version
	var read [][2]int64
	names := map[string]bool{}
	for _, planned := range x.Answer.Plan {
		for _, name := range planned {
			names[name] = true
		}
	}
	for _, h := range x.Answer.Halves {
		for name := range names { // No name is in both halves.
			if s := c.segmentAt(key{h.Table, name}, version); s != nil {
				read = append(read, [2]int64{max(*s.Start, *cmp.Or(h.Start, s.Start)), min(*s.End, *cmp.Or(h.End, s.End))})
			}
		}
	}
	if len(read) != len(names) || len(read) != x.Answer.Segments {
		c.blame("covers", x, "only %d of the planned segments are in this version", len(read))
	}
	for _, h := range c.expected[present] {
		if s := h.values[0]; h.versions[0] <= version {
			var total int64
			for _, r := range read {
				total += max(0, min(r[1], *s.End)-max(r[0], *s.Start))
			}
			if total != *s.End-*s.Start {
				c.blame("seam", x, "it reads %d ms of the rows of %q", total, s.Segment)
				return
			}
		}
	}
}
