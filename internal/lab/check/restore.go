package check

import (
	"maps"
	"slices"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/check/model"
	"github.com/tidemark/tidemark/internal/lab/check/recording"
)

// unlogged is the versions between two others, of which a restore left no record.
type unlogged struct{ after, before uint64 }

// logged reports whether the model can tell what a version was.
func (c *checker) logged(version uint64) bool {
	return !slices.ContainsFunc(c.unlogged, func(u unlogged) bool { return u.after < version && version < u.before })
}

// applyRestore makes what a restored store had the model's head, and checks that
// it is what the store had before. Only the balancer may have written in between.
func (c *checker) applyRestore(r recording.Restored) {
	before := c.model.Head
	if r.Version <= before {
		c.flag(Restore, "the restored store is at version %d, and %d had been issued", r.Version, before)
		return
	}
	line := client.LogLine{Version: r.Version, Put: r.Placement, Servers: map[string]client.State{}, Settings: r.Settings}
	kept, sourceless := map[client.SegmentRef]bool{}, map[string]bool{}
	for _, name := range r.Sourceless {
		sourceless[name] = true
	}
	withheld := map[client.SegmentRef]bool{}
	for _, ref := range r.Withheld {
		withheld[ref] = true
	}
	for _, s := range r.Placement {
		ref := client.SegmentRef{Table: s.Table, Name: s.Name}
		kept[ref] = true
		was := c.stateAt(ref, before)
		if was != nil {
			// What the report names as left out counts as if it were there.
			switch had := was.Origin(); {
			case sourceless[s.Table+"/"+s.Name] && s.Content == "" && s.URI == "":
				s.Content, s.URI = had.Content, had.URI
			case withheld[ref] && s.URI == "" && s.Content != "":
				s.URI = had.URI
			}
			if c.regains(s, before) {
				s.Content, s.URI = was.Origin().Content, was.Origin().URI
			}
		}
		if now := listingOf(s); !c.sameFor(s.Table, before, was, now) {
			c.flag(Restore, "%s of %s was %v at version %d, and is %v after the restore", s.Name, s.Table, was, before, now)
		}
	}
	for table, s := range c.model.Segments() {
		ref := client.SegmentRef{Table: table, Name: s.Name}
		if was := s.At(before); was != nil && !kept[ref] {
			if line.Remove = append(line.Remove, ref); !c.expired(table, was.End, before) {
				c.flag(Restore, "%s of %s was listed at version %d, and is gone after the restore", s.Name, table, before)
			}
		}
	}
	if was := maps.Collect(c.model.AllSettings(before)); !maps.EqualFunc(was, r.Settings, maps.Equal) {
		c.flag(Restore, "the tables' settings were %v at version %d, and are %v after the restore", was, before, r.Settings)
	}
	for _, s := range r.Servers {
		if known := c.model.Server(s.Name); known == nil || known.At(before).State != s.State {
			line.Servers[s.Name] = s.State
		}
	}
	c.model.Apply(line)
	for _, s := range r.Placement {
		c.noteUnloggedAdds(s, before)
	}
	c.unlogged = append(c.unlogged, unlogged{before, r.Version})
	c.report.Restores++
}

// checkSourcesReturn checks that a source which a restore could not find is back by the end, if a server had it to give.
func (c *checker) checkSourcesReturn(restores []recording.Restored) {
	// The log was read at some time after this.
	end := c.committed(c.model.Head + 1).from
	canGive := func(server string) bool {
		lostDisk := func(f recording.Fault) bool {
			return (f.Kind.LosesDisk() || f.Kind == recording.Disturb) && slices.Contains(f.Nodes, server)
		}
		return !c.model.Server(server).External && !slices.ContainsFunc(c.faults, lostDisk) && !c.schedule.nodes[server].troubled.meets(end, 1<<60)
	}
	for _, r := range restores {
		for _, s := range r.Placement {
			if s.Content != "" || s.URI != "" || r.Version > c.lastWritten() {
				continue
			}
			segment := c.model.Segment(s.Table, s.Name)
			was := segment.At(r.Version - 1)
			lost := was != nil && was.Origin() != (model.Origin{})
			if i := slices.IndexFunc(s.Replicas, canGive); lost && i >= 0 && !c.rewritten(segment, r.Version) {
				c.flag(Restore, "%s of %s lost its source in the restore at version %d, and never got it back from %s", s.Name, s.Table, r.Version, s.Replicas[i])
			}
		}
	}
}

// lastWritten is the version of the last change that the run's writers had acknowledged.
func (c *checker) lastWritten() uint64 {
	if len(c.writes) == 0 {
		return 0
	}
	return c.writes[len(c.writes)-1].Version
}

// rewritten reports whether the segment has been dropped or described anew since a version.
func (c *checker) rewritten(segment *model.Segment, version uint64) bool {
	states := statesBetween(segment, version, c.model.Head)
	return slices.ContainsFunc(states, func(s model.State) bool { return s.Gone || s.Content != states[0].Content })
}

// regains reports whether s differs from a version's segment only by the very content or URI that an earlier
// restore left it without, and no writer has touched its data since. Nodes that were away then still have them.
func (c *checker) regains(s client.Segment, version uint64) bool {
	segment, found := c.model.Segment(s.Table, s.Name), model.Origin{Content: s.Content, URI: s.URI}
	lacksPartOf := func(state *model.State, whole model.Origin) bool {
		o, line := state.Origin(), s
		line.Content, line.URI = o.Content, o.URI
		return state.Content == model.ContentOf(line) && (o.Content == "" || o.Content == whole.Content) && (o.URI == "" || o.URI == whole.URI)
	}
	state := segment.At(version)
	for lacksPartOf(state, found) && state.Since > 0 {
		earlier := segment.At(state.Since - 1)
		byRestore := slices.ContainsFunc(c.unlogged, func(u unlogged) bool { return u.before == state.Since })
		if earlier == nil || !byRestore && !lacksPartOf(earlier, state.Origin()) {
			break
		}
		if had := earlier.Origin(); byRestore && lacksPartOf(earlier, had) && had.Content == found.Content && (found.URI == "" || had.URI == found.URI) {
			return true
		}
		state = earlier
	}
	return false
}

// noteUnloggedAdds takes the replicas that s has gained since a version as the balancer's, which lists
// them offline until they have loaded. One that s already had gets no excuse for being offline.
func (c *checker) noteUnloggedAdds(s client.Segment, version uint64) {
	was := c.stateAt(client.SegmentRef{Table: s.Table, Name: s.Name}, version)
	if was == nil {
		return
	}
	for _, server := range s.Offline {
		if _, listed := was.online[server]; !listed {
			c.askOffline(s.Table, s.Name, server)
		}
	}
}

// sameFor is [sameListing], except that a table's replicas may differ if a balancer may move them.
func (c *checker) sameFor(table string, version uint64, a, b *listing) bool {
	return sameListing(a, b) || sameData(a, b) && c.balanced(table, version)
}
