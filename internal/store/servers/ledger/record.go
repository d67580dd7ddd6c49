package ledger

import (
	"maps"
	"slices"

	"github.com/tidemark/tidemark/internal/store/servers/copies"
	"github.com/tidemark/tidemark/internal/store/upgrade"
	"github.com/tidemark/tidemark/placement"
)

// Record returns d with the facts that keep the ledger true. The sequencer calls it for every version,
// whoever made it. With force, external servers' word is taken for what d leaves to them.
func Record(head *placement.Snapshot, d *placement.Delta, force bool) *placement.Delta {
	if !upgrade.Finished(head) {
		return d
	}
	r := recorder{head: head, version: head.Version() + 1, force: force, fleet: fleetAfter(head, d), heirs: Heirs{}}
	var turnovers []*turnover
	for i := range d.Tables {
		// No query has read a staged table, so its copies are at stake only from the switch on.
		if td := &d.Tables[i]; !placement.IsStaged(td.Name) {
			turnovers = append(turnovers, turnoverOf(head, td))
		}
	}
	for _, t := range turnovers {
		r.bring(t)
	}
	for _, t := range turnovers {
		r.record(t)
	}
	if r.succeeded {
		r.facts = append(r.facts, placement.Fact{Key: successorsKey(r.version), Value: encode(condensed(append(r.brought, r.moved...), maxNamed))})
	}
	for _, id := range d.Retire {
		r.facts = append(r.facts, forget(head, id)...)
	}
	r.heirs.keep(d.Facts)
	for _, edit := range r.heirs.Edits() {
		r.facts = append(r.facts, edit(head))
	}
	if len(r.facts) == 0 {
		return d
	}
	recorded := *d
	recorded.Facts = slices.Concat(d.Facts, r.facts)
	return &recorded
}

// recorder works out one version's facts.
type recorder struct {
	head    *placement.Snapshot
	version placement.Version
	force   bool
	fleet   copies.Fleet // As the version leaves it.

	brought   []successor
	moved     []successor // Ranges.
	unproven  bool        // It brings a growing segment with no replica online, so none has shown how far along it is.
	succeeded bool        // Some entry has brought for its successors.
	heirs     Heirs
	facts     []placement.Fact
}

func fleetAfter(head *placement.Snapshot, d *placement.Delta) copies.Fleet {
	changed := map[placement.ServerID]placement.Server{}
	for _, id := range d.Retire {
		changed[id] = placement.Server{}
	}
	for _, s := range d.Servers {
		changed[s.ID] = s
	}
	return copies.Fleet{Server: func(id placement.ServerID) placement.Server {
		s, ok := changed[id]
		if !ok {
			s, _ = head.Server(id)
		}
		return s
	}}
}

func (r *recorder) bring(t *turnover) {
	for _, c := range t.named {
		if c.is != nil && !c.stays() {
			r.brought = append(r.brought, successor{RefOf(t.table, c.is), c.is.Growing, r.waives(c)})
			r.unproven = r.unproven || c.is.Growing && len(c.is.Online) == 0
		}
	}
	if t.come.count > 0 {
		r.brought = append(r.brought, successor{Ref: t.come.Ref, Waived: r.force})
	}
}

// waives reports whether force takes external servers' word for a new segment. In place of its name's old data, it must be online there.
func (r *recorder) waives(c change) bool {
	is := copies.Of(c.is)
	return r.force && r.fleet.OnlyExternal(is) && (c.was == nil || r.fleet.OnlyClaimed(is))
}

func (r *recorder) record(t *turnover) {
	var made []Entry
	for _, c := range t.named {
		switch e, needed := r.follow(t.table, c); {
		case !needed:
		case e.Growing, c.is != nil && r.fleet.OnlyExternal(copies.Of(c.is)):
			// These are always named. Progress is known by id, and a range's waiver would reach other segments.
			r.add(e)
		default:
			made = append(made, e)
		}
	}
	lot := t.gone
	for _, e := range made {
		if len(made) <= maxNamed {
			r.add(e)
			continue
		}
		lot.add(e.Ref, e.Servers)
	}
	e := Entry{Ref: lot.Ref, Version: r.version, Servers: r.registered(slices.Collect(maps.Keys(lot.servers))), Ends: r.ends()}
	summed := lot.count > t.gone.count
	// A range that moves is among its own successors, so that it is told of whatever replaces a part of it.
	if summed && slices.ContainsFunc(t.named, change.stays) {
		e.Ends = []placement.Version{r.version}
		r.moved = append(r.moved, successor{Ref: lot.Ref})
	}
	if len(e.Servers) > 0 || summed {
		r.add(e)
	}
}

// follow amends the entries that a name has, and returns the one that it would gain.
func (r *recorder) follow(table string, c change) (e Entry, needed bool) {
	e = Entry{Ref: RefOf(table, c.either()), Version: r.version, Servers: r.registered(c.unlisted())}
	e.Waived = r.force && c.is != nil && r.fleet.OnlyClaimed(copies.Of(c.is))
	ends := c.was != nil && !c.stays()
	if ends {
		e.Ends = r.ends()
	}
	e.Growing = c.was != nil && c.was.Growing
	r.commit(&e, c)

	earlier := false
	for old := range Named(r.head, table, e.Name) {
		earlier = true
		r.amend(old, c)
	}
	// With no server left, as when the last is retired, it may still have news for earlier entries.
	hadCopy := c.was != nil && copies.FleetOf(r.head).AnyRegistered(copies.Of(c.was))
	return e, len(e.Servers) > 0 || (hadCopy || earlier) && (e.Ends != nil || e.Waived)
}

// commit tells an entry if its name's growing segment ends.
func (r *recorder) commit(e *Entry, c change) {
	switch {
	case !e.Growing || c.was == nil || !c.was.Growing || c.stays():
	case r.force: // It gives up what the successors lack.
		e.Growing = false
	case !r.unproven && (c.is == nil || !c.is.Growing): // It has waited until they were as far along as every copy.
		e.Passed = e.Servers
	}
}

// amend takes off an earlier entry the copies that are listed again.
func (r *recorder) amend(old Entry, c change) {
	e, listed := old, c.is
	r.commit(&e, c)
	for _, server := range old.Servers {
		if listed == nil || listed.ID != e.ID || !copies.Of(listed).Lists(server) {
			continue
		}
		e.Remove(server)
		// Only a confirmation within the same run is sure to be of the same copy.
		if !slices.Contains(listed.Online, server) || !RunOf(r.head, server).Saw(&e) {
			r.heirs.add(server, e.Ref, e.ReadTo, successor{Ref: e.Ref, Growing: listed.Growing})
		}
	}
	switch {
	case len(e.Servers) == len(old.Servers) && len(e.Passed) == len(old.Passed) && e.Growing == old.Growing:
	case len(e.Servers) == 0 && e.Ends == nil && !e.Waived:
		r.facts = append(r.facts, placement.Fact{Key: e.key()})
	default:
		r.facts = append(r.facts, e.Fact())
	}
}

func (r *recorder) add(e Entry) {
	r.succeeded = r.succeeded || e.Ends != nil
	r.facts = append(r.facts, e.Fact())
}

// ends returns the [Entry.Ends] of a segment that this version ends.
func (r *recorder) ends() []placement.Version {
	if len(r.brought) == 0 {
		return nil
	}
	return []placement.Version{r.version}
}

// registered narrows ids in place. An external server neither confirms nor unloads, so its entry could never end.
func (r *recorder) registered(ids []placement.ServerID) []placement.ServerID {
	slices.Sort(ids)
	return slices.DeleteFunc(ids, func(id placement.ServerID) bool {
		s := r.fleet.Server(id)
		return s.Name == "" || s.External
	})
}
