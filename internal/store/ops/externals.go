package ops

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tidemark/tidemark/internal/store/servers/copies"
	"github.com/tidemark/tidemark/placement"
)

// markExternals notes what a change leaves to external servers. Those whose word a forced change takes for a copy
// are vouched for, so that the copy may be unloaded. Until it is, a registered server keeps it unlisted, so the
// table is entrusted. It stays so wherever its segments go, and whichever servers are retired.
func (j judge) markExternals(delta *placement.Delta) {
	entrusted := map[string][]placement.ServerID{} // By table, the servers of one such segment.
	for _, s := range j.slots {
		// An id that comes back, as by a revert, may have been on any server since it was last on these.
		if s.exists && !s.sameContent() && !j.isFresh(s.now.ID) && j.after.OnlyExternal(copies.Of(&s.now)) {
			entrusted[s.table.name] = slices.Concat(s.now.Online, s.now.Offline)
		}
		if !s.existed || !j.listsExternal(&s.before) && (!s.exists || !j.listsExternal(&s.now)) {
			continue
		}
		if loss, next := j.loss(s); loss.Has(copies.OnlyWord) {
			j.vouch(delta, next.Online)
		}
		// A segment that is dropped may be brought back, on its external servers alone. A staged drop waits for its switch.
		dropped := !s.exists && !j.change.fills()
		if j.wasRegistered(&s.before) && (dropped || s.exists && j.after.OnlyExternal(copies.Of(&s.now))) {
			listed := &s.now
			if dropped {
				listed = &s.before
			}
			entrusted[s.table.name] = slices.Concat(listed.Online, listed.Offline)
		}
	}
	for _, t := range j.tables {
		if (t.switches || t.dropped) && j.leavesToExternals(t) {
			entrusted[t.name] = nil
		}
	}
	for _, id := range j.retired {
		for _, table := range copies.Entrusted(j.before.Server(id)) {
			entrusted[table] = nil
		}
	}
	for table, near := range entrusted {
		j.entrust(delta, table, near)
	}
}

// leavesToExternals is the test of markExternals, for a table that is dropped or switched whole.
func (j judge) leavesToExternals(t *table) bool {
	shown := j.head.Table(t.name)
	if shown == nil {
		return false
	}
	for range Where(shown, func(online, offline []placement.ServerID) bool {
		s := placement.Segment{Online: online, Offline: offline}
		return j.listsExternal(&s) && j.wasRegistered(&s)
	}) {
		return true
	}
	if !t.switches {
		return false
	}
	for s := range Where(t.base, func(online, offline []placement.ServerID) bool {
		return j.after.OnlyExternal(copies.Replicas{Online: online, Offline: offline})
	}) {
		if old, existed := shown.Lookup(s.Name); existed && j.wasRegistered(&old) {
			return true
		}
	}
	return false
}

func (j judge) listsExternal(s *placement.Segment) bool {
	external := func(id placement.ServerID) bool { return j.serverByID(id).External }
	return slices.ContainsFunc(s.Online, external) || slices.ContainsFunc(s.Offline, external)
}

// wasRegistered reports whether a segment's listing shows that registered servers have had it. An earlier release only vouched.
func (j judge) wasRegistered(s *placement.Segment) bool {
	return !j.before.OnlyExternal(copies.Of(s)) || j.before.Vouched(copies.Of(s))
}

// entrust has a server carry a table's label after the change, unless one does. It takes one of near if it can, since
// a draft is not worked out again when another changes. A draft with none of them rests on every server.
func (j judge) entrust(delta *placement.Delta, table string, near []placement.ServerID) {
	var staying []placement.Server
	for s := range j.head.Servers() {
		if !slices.Contains(j.retired, s.ID) {
			staying = append(staying, s)
		}
	}
	staying = append(staying, delta.Servers...)
	if len(staying) == 0 || slices.ContainsFunc(staying, func(s placement.Server) bool { return copies.Carries(s, table) }) {
		return
	}
	carrier := staying[0]
	for _, s := range staying {
		if s.External && (near == nil || slices.Contains(near, s.ID)) {
			carrier = s
			break
		}
	}
	j.mark(delta, carrier.ID, func(s placement.Server) placement.Server { return copies.Entrust(s, table) })
}

func (j judge) vouch(delta *placement.Delta, ids []placement.ServerID) {
	for _, id := range ids {
		if j.serverByID(id).External {
			j.mark(delta, id, copies.Vouch)
		}
	}
}

// mark edits a server's record in delta.
func (j judge) mark(delta *placement.Delta, id placement.ServerID, edit func(placement.Server) placement.Server) {
	was := j.serverByID(id)
	at, found := slices.BinarySearchFunc(delta.Servers, id, func(s placement.Server, id placement.ServerID) int { return cmp.Compare(s.ID, id) })
	if found {
		delta.Servers[at] = edit(delta.Servers[at])
	} else if is := edit(was); !maps.Equal(is.Attrs, was.Attrs) {
		delta.Servers = slices.Insert(delta.Servers, at, is)
	}
}
