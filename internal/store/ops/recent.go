package ops

import (
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/tidemark/tidemark/internal/store/servers/ledger"
	"github.com/tidemark/tidemark/internal/store/upgrade"
	"github.com/tidemark/tidemark/placement"
)

// recentThings is how many things [Recent] remembers at the least. It never holds
// over four times that, unless one version edits as many tables or servers.
const recentThings = 1 << 15

// Recent remembers what the latest versions touched, so that a draft made a
// moment ago need not be made again. It errs only toward making it again.
type Recent struct {
	// The last version to touch each thing. When newer is full it becomes older,
	// and what was there is forgotten.
	newer, older      map[thing]uint64
	newerFrom, covers uint64 // newer, and the two together, know of every version after these.

	servers  uint64 // The last version to change any.
	segments uint64 // Likewise, in any table or in the ledger of copies.
}

// thing is a hash of something that a version can touch. Two that share one cost
// only a draft.
type thing uint64

func segmentThing(table, name string) thing {
	return thing(xxh3.HashStringSeed(name, xxh3.HashString(table)))
}
func serverThing(id placement.ServerID) thing { return thing(id) }

// anythingIn is touched by every edit to a table, and allOf by one that no draft
// in the table outlives, such as a change to its settings.
func anythingIn(table string) thing { return thing(xxh3.HashStringSeed(table, 1)) }
func allOf(table string) thing      { return thing(xxh3.HashStringSeed(table, 2)) }

// NewRecent starts at a version. It must be told of every later one.
func NewRecent(version uint64) *Recent {
	return &Recent{newer: map[thing]uint64{}, newerFrom: version, covers: version}
}

// Note records a sealed delta.
func (r *Recent) Note(d *placement.Delta) {
	if len(r.newer) >= recentThings {
		r.older = r.newer
		r.covers = r.newerFrom
		r.newer = make(map[thing]uint64, recentThings)
		r.newerFrom = d.Version - 1
	}
	if slices.Contains(d.Facts, upgrade.Fact()) { // Every earlier draft was judged by other rules.
		r.covers = d.Version
		r.newerFrom = d.Version
	}
	for _, s := range d.Servers {
		r.servers = d.Version
		r.newer[serverThing(s.ID)] = d.Version
	}
	for _, id := range d.Retire {
		r.servers = d.Version
		r.newer[serverThing(id)] = d.Version
	}
	if slices.ContainsFunc(d.Facts, func(f placement.Fact) bool { return strings.HasPrefix(f.Key, ledger.Prefix) }) {
		r.segments = d.Version
	}
	room := recentThings
	for _, t := range d.Tables {
		r.segments = d.Version
		t.Name = placement.TableOf(t.Name) // A draft on either generation may rest on both.
		r.newer[anythingIn(t.Name)] = d.Version
		// To name every segment of a huge change would hold up the queue.
		edits := len(t.Remove) + len(t.Put)
		if t.Drop || t.Take || t.Settings != nil || edits > room {
			r.newer[allOf(t.Name)] = d.Version
			continue
		}
		room -= edits
		for _, name := range t.Remove {
			r.newer[segmentThing(t.Name, name)] = d.Version
		}
		for i := range t.Put {
			r.newer[segmentThing(t.Name, t.Put[i].Name)] = d.Version
		}
	}
}

func (r *Recent) touchedAfter(version uint64, t thing) bool {
	return r.newer[t] > version || r.older[t] > version
}

// Spares reports whether nothing that d rests on has changed since the snapshot
// that it was made on. It is then right for the latest version too, once
// [Draft.CheckTables] has passed on that.
func (r *Recent) Spares(d *Draft) bool {
	if d.change.GivesUpAServer() { // It rests on evidence, which ages with no version to show it.
		return false
	}
	since := d.head.Version()
	if since < r.covers || (d.sweeping && r.segments > since) || (r.servers > since && !r.sparesServers(d)) {
		return false
	}
	for _, t := range d.tables {
		if !r.touchedAfter(since, anythingIn(t.name)) {
			continue
		}
		if r.touchedAfter(since, allOf(t.name)) {
			return false
		}
		for name := range t.slots {
			if r.touchedAfter(since, segmentThing(t.name, name)) {
				return false
			}
		}
	}
	return true
}

// sparesServers reports whether none of the servers that d rests on has changed.
// In a large fleet some server changes during almost any large change.
func (r *Recent) sparesServers(d *Draft) bool {
	if d.sweeping || d.change.namesServers() {
		return false
	}
	since := d.head.Version()
	unchanged := make([]bool, d.head.NextServerID()) // Those already looked up.
	changed := func(id placement.ServerID) bool {
		if !unchanged[id] {
			unchanged[id] = !r.touchedAfter(since, serverThing(id))
		}
		return !unchanged[id]
	}
	for _, s := range d.slots {
		for _, servers := range [...][]placement.ServerID{s.before.Online, s.before.Offline, s.now.Online, s.now.Offline, s.extras} {
			if slices.ContainsFunc(servers, changed) {
				return false
			}
		}
	}
	return true
}

func (c *Change) namesServers() bool {
	return slices.ContainsFunc(c.ops, func(o op) bool {
		switch o.(type) {
		case *serverOp, *drainOp, *retireOp, *shedOp:
			return true
		}
		return false
	})
}
