package ops

import (
	"github.com/zeebo/xxh3"

	"github.com/tidemark/tidemark/placement"
)

// recentSegments is how many segments [Recent] remembers at the least.
const recentSegments = 1 << 15

// Recent remembers what the latest versions touched, so that a draft made a
// moment ago need not be made again. It errs only toward making it again.
type Recent struct {
	// The last version to touch each segment, by a hash of its table and name.
	newer, older      map[uint64]uint64
	newerFrom, covers uint64 // It knows of every version after these.

	servers  uint64            // The last version to change one.
	segments uint64            // Likewise, in any table.
	tables   map[string]uint64 // The last to make, drop or set each.
	edited   map[string]uint64 // The last to touch each at all.
}

// NewRecent starts at a version. It must be told of every later one.
func NewRecent(version uint64) *Recent {
	return &Recent{newer: map[uint64]uint64{}, tables: map[string]uint64{}, edited: map[string]uint64{}, newerFrom: version, covers: version}
}

func segmentHash(table, name string) uint64 { return xxh3.HashStringSeed(name, xxh3.HashString(table)) }

// Note records a sealed delta.
func (r *Recent) Note(d *placement.Delta) {
	if len(r.newer) >= recentSegments {
		r.older, r.covers = r.newer, r.newerFrom
		r.newer, r.newerFrom = make(map[uint64]uint64, recentSegments), d.Version-1
	}
	if len(d.Servers)+len(d.Retire) > 0 {
		r.servers = d.Version
	}
	for _, t := range d.Tables {
		if r.segments, r.edited[t.Name] = d.Version, d.Version; t.Drop || t.Settings != nil {
			r.tables[t.Name] = d.Version
		}
		for _, name := range t.Remove {
			r.newer[segmentHash(t.Name, name)] = d.Version
		}
		for i := range t.Put {
			r.newer[segmentHash(t.Name, t.Put[i].Name)] = d.Version
		}
	}
}

// Spares reports whether nothing that d rests on has changed since the snapshot
// that it was made on. It is then right for the latest version too, once
// [Draft.CheckShrinks] has passed on that.
func (r *Recent) Spares(d *Draft) bool {
	since := d.head.Version()
	if since < r.covers || r.servers > since || (d.sweeping && r.segments > since) {
		return false
	}
	for _, t := range d.tables {
		if r.tables[t.name] > since {
			return false
		}
		if r.edited[t.name] <= since {
			continue
		}
		for name := range t.slots {
			if h := segmentHash(t.name, name); r.newer[h] > since || r.older[h] > since {
				return false
			}
		}
	}
	return true
}
