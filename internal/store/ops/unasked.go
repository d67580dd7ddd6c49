package ops

import (
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/store/servers/copies"
	"github.com/tidemark/tidemark/placement"
)

// A server keeps a copy that is no longer listed on it until another is confirmed, and
// only the server knows which those are. If it cannot be asked, any segment without a
// confirmed copy may be one.

// CheckUnasked refuses to give up a server that has not said what it keeps, if that may be a last copy.
func CheckUnasked(head *placement.Snapshot, server placement.Server) error {
	return checkUnasked(head, server, func(string, string) bool { return false })
}

// checkUnasked passes over the segments that a change has settled.
func checkUnasked(head *placement.Snapshot, server placement.Server, settled func(table, name string) bool) error {
	if server.External {
		return nil
	}
	fleet := copies.FleetOf(head)
	registered := func(id placement.ServerID) bool { return !fleet.Server(id).External }
	unconfirmed := func(online, offline []placement.ServerID) bool {
		// Such a segment never has a confirmed copy, and would stand in the way for good.
		external := len(online) > 0 && !slices.ContainsFunc(online, registered) && !slices.ContainsFunc(offline, registered)
		return !external && !fleet.Safety(online, nil).AllowsUnload()
	}
	for t := range head.Tables() {
		for s := range Where(t, unconfirmed) {
			if !settled(t.Name(), s.Name) {
				return fmt.Errorf("server %q cannot be asked, and may keep the last copy of segment %q in table %q, which no running server has confirmed; "+
					"give that a replica or drop it first", server.Name, s.Name, t.Name())
			}
		}
	}
	return nil
}

// checkRetired is [CheckUnasked] for a server that the change retires.
func (j judge) checkRetired(o *retireOp) error {
	server, known := j.head.ServerByName(o.name)
	if !known {
		return nil // The same change declared it.
	}
	return checkUnasked(j.head, server, func(table, name string) bool {
		t := j.byName[table]
		if t == nil {
			return false
		}
		s := t.slots[name]
		if s == nil {
			return t.dropped
		}
		return !s.exists || j.after.Safety(j.outcome(s).Online, nil).AllowsUnload()
	})
}
