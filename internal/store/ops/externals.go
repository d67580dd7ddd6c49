package ops

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tidemark/tidemark/internal/store/servers/copies"
	"github.com/tidemark/tidemark/placement"
)

// markExternals marks the external servers that a change leaves a segment to. Those whose word a forced
// change takes for a copy are vouched for, so that the copy may be unloaded. Until it is, a registered
// server keeps it unlisted, so all are entrusted, and so is any to which the segment goes on from them.
func (j judge) markExternals(delta *placement.Delta) {
	for _, s := range j.slots {
		if !s.exists || !s.existed || !j.listsExternal(&s.now) {
			continue
		}
		if loss, next := j.loss(s); loss.Has(copies.OnlyWord) {
			j.mark(delta, next.Online, copies.Vouch)
		}
		j.entrust(delta, s.table.name, &s.before, &s.now)
	}
	for _, t := range j.tables {
		if !t.switches {
			continue
		}
		shown := j.head.Table(t.name)
		for s := range Where(t.base, func(online, offline []placement.ServerID) bool {
			return j.after.OnlyExternal(copies.Replicas{Online: online, Offline: offline})
		}) {
			if old, existed := shown.Lookup(s.Name); existed {
				j.entrust(delta, t.name, &old, &s)
			}
		}
	}
}

func (j judge) listsExternal(s *placement.Segment) bool {
	external := func(id placement.ServerID) bool { return j.serverByID(id).External }
	return slices.ContainsFunc(s.Online, external) || slices.ContainsFunc(s.Offline, external)
}

func (j judge) entrust(delta *placement.Delta, table string, was, is *placement.Segment) {
	neverRegistered := j.before.OnlyExternal(copies.Of(was)) && !j.before.Entrusted(table, copies.Of(was))
	if j.after.OnlyExternal(copies.Of(is)) && !neverRegistered {
		j.mark(delta, slices.Concat(is.Online, is.Offline), func(s placement.Server) placement.Server { return copies.Entrust(s, table) })
	}
}

// mark edits, in delta, the records of the external servers among ids.
func (j judge) mark(delta *placement.Delta, ids []placement.ServerID, edit func(placement.Server) placement.Server) {
	for _, id := range ids {
		was := j.serverByID(id)
		if !was.External {
			continue
		}
		at, found := slices.BinarySearchFunc(delta.Servers, id, func(s placement.Server, id placement.ServerID) int { return cmp.Compare(s.ID, id) })
		if found {
			delta.Servers[at] = edit(delta.Servers[at])
		} else if is := edit(was); !maps.Equal(is.Attrs, was.Attrs) {
			delta.Servers = slices.Insert(delta.Servers, at, is)
		}
	}
}
