package check

import (
	"maps"
	"slices"

	"github.com/tidemark/tidemark/client"
)

// checkRevert judges a revert of an operator's own versions, which made holds.
func (c *checker) checkRevert(t *task, made map[uint64]client.LogLine) {
	var run []client.LogLine
	inRun := map[client.SegmentRef]bool{}
	for version := t.From; version <= t.To; version++ {
		line, known := made[version]
		if !known {
			return
		}
		run = append(run, line)
		for _, ref := range touched(line) {
			inRun[ref] = true
		}
	}
	for _, line := range t.lines {
		c.checkUndoing(t, line, inRun)
	}
	if len(t.lines) == 0 && t.Version == 0 {
		return
	}
	end := t.Version
	if len(t.lines) > 0 {
		end = t.lines[len(t.lines)-1].Version
	}
	undone := func(ref client.SegmentRef) bool { return sameListing(c.stateAt(ref, t.From-1), c.stateAt(ref, end)) }
	for ref := range inRun {
		if !undone(ref) && c.overtaken(t, ref, end+1) == 0 && t.Kept == 0 && t.Version != 0 {
			c.blame(Revert, t, "%s is %v at version %d, and was %v before the run", ref.Name, c.stateAt(ref, end), end, c.stateAt(ref, t.From-1))
		}
	}
	for _, line := range run {
		c.checkHalves(t, line, end)
	}
}

// checkUndoing checks one version that a revert made, against the true head before it.
func (c *checker) checkUndoing(t *task, line client.LogLine, inRun map[client.SegmentRef]bool) {
	for _, ref := range touched(line) {
		was, now := c.stateAt(ref, t.From-1), c.stateAt(ref, line.Version)
		if !inRun[ref] || !sameListing(was, now) {
			c.blame(Revert, t, "version %d makes %s %v, and before the run it was %v", line.Version, ref.Name, now, was)
		}
		if later := c.overtaken(t, ref, line.Version); later != 0 {
			c.blame(Revert, t, "version %d overwrites what version %d did to %s", line.Version, later, ref.Name)
		}
	}
	for name, now := range line.Servers {
		// Only an external server's state is all a writer's word.
		server := c.model.Server(name)
		if found := server.At(line.Version - 1); server.External && found.State != server.At(t.To).State && found.State != now {
			c.blame(Revert, t, "version %d overwrites the state that version %d gave %s", line.Version, found.Since, name)
		}
	}
	for table, now := range line.Settings {
		left, _ := c.model.Settings(table, t.To)
		found, later := c.model.Settings(table, line.Version-1)
		for _, name := range slices.Concat(slices.Collect(maps.Keys(found)), slices.Collect(maps.Keys(now))) {
			if found[name] != left[name] && now[name] != found[name] {
				c.blame(Revert, t, "version %d overwrites %s of %s, which version %d had set since the run", line.Version, name, table, later)
				break
			}
		}
	}
}

// checkHalves checks that a revert did not bring back what a replace dropped
// while leaving what it added. Their rows would count twice.
func (c *checker) checkHalves(t *task, replace client.LogLine, end uint64) {
	var restored, left string
	for _, ref := range touched(replace) {
		before, after, now := c.stateAt(ref, replace.Version-1), c.stateAt(ref, replace.Version), c.model.Segment(ref.Table, ref.Name).At(end)
		switch {
		case now == nil:
		case before == nil && after != nil:
			left = ref.Name
		case after == nil && slices.ContainsFunc(t.lines, func(l client.LogLine) bool { return l.Version == now.Since }):
			restored = ref.Name
		}
	}
	source := c.taskOf(replace)
	if restored != "" && left != "" && !t.Force && len(source.Ops) == 1 && source.Ops[0].Op == client.OpReplace {
		c.blame(Revert, t, "version %d lists both %s and %s, which replaced it", end, restored, left)
	}
}

// overtaken returns a version, after a revert's run and before another, in which a
// writer altered a segment. It is 0 if there is none. Where the run changed the
// segment's data, a later change of replicas alone does not count.
func (c *checker) overtaken(t *task, ref client.SegmentRef, before uint64) uint64 {
	same := sameData
	if sameData(c.stateAt(ref, t.From-1), c.stateAt(ref, t.To)) {
		same = sameListing
	}
	for _, state := range c.model.Segment(ref.Table, ref.Name).States {
		v := state.Since
		if t.To < v && v < before && c.asked.written[v] && !same(c.stateAt(ref, v-1), c.stateAt(ref, v)) {
			return v
		}
	}
	return 0
}
