package ops

import (
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/store/servers/copies"
	"github.com/tidemark/tidemark/internal/store/servers/ledger"
	"github.com/tidemark/tidemark/placement"
)

const releaseOrphans = "DELETE " + client.HoldingsPath + "/orphans on that server"

// GivesUpAServer reports whether the change drains or retires one, on the strength of other servers' copies.
func (c *Change) GivesUpAServer() bool {
	return !c.Force && slices.ContainsFunc(c.ops, func(o op) bool {
		switch o.(type) {
		case *drainOp, *retireOp:
			return true
		}
		return false
	})
}

// witnessed returns a fleet in which a server is heard only if it vouches for its copies at this moment.
// The listing may call one running that died long ago, if the store has been paused.
func (d *Draft) witnessed(listed copies.Fleet) copies.Fleet {
	if d.change.Evidence == nil {
		return listed
	}
	asked := map[placement.ServerID]placement.Server{}
	return copies.Fleet{Server: func(id placement.ServerID) placement.Server {
		server, known := asked[id]
		if !known {
			server = listed.Server(id)
			// No segment has the id 0, so the answer is of the server alone.
			if !server.External && server.Heard() && d.change.Evidence(0, false, copies.Replicas{Online: []placement.ServerID{id}}) == ledger.Nowhere {
				server = server.WithUnheard(true)
			}
			asked[id] = server
		}
		return server
	}}
}

// checkLeaving refuses to give up a server whose leaving copy may be a last one. The others are as in fleet.
func (d *Draft) checkLeaving(snapshot *placement.Snapshot, server placement.Server, fleet copies.Fleet) error {
	if server.External {
		return nil
	}
	scales := ledger.NewScales(snapshot, ledger.Within(fleet, d.change.Evidence))
	for e := range ledger.On(snapshot, server.ID) {
		if _, listed := e.In(snapshot); e.IsOrphan(server.ID) && !listed {
			return fmt.Errorf("server %q keeps an orphan that no table lists, segment %q in table %q (id %d); "+
				"add it again if it was lost, and not dropped or replaced; or release it with %s", server.Name, e.Name, e.Table, e.ID, releaseOrphans)
		}
		switch v := scales.Weakest(e); {
		case !v.Safe():
			return errLastCopy(snapshot, server, e, v)
		case e.MayBeAhead(server.ID) && v.Growing != (ledger.Ref{}) && !v.NameGrows:
			// Under its own name, the change waits for that; see [Draft.drainGrowing].
			return fmt.Errorf("server %q may keep the furthest copy of segment %q in table %q, which its successor %q is not known to have caught up with",
				server.Name, e.Name, e.Table, v.Growing.Name)
		}
	}
	if v := scales.WeakestHeir(server.ID); !v.Safe() {
		return errUnconfirmed(snapshot, server, fmt.Sprintf("copies out of the store's sight, as on a volume that is away, with the rows of segment %q in table %q", v.Name, v.Table), v)
	}
	account, accounted := ledger.AccountOf(snapshot, server.ID)
	if account.InDoubt.Count > 0 {
		return errInDoubt(server, account.InDoubt)
	}
	if !accounted {
		return fmt.Errorf("server %q may keep orphans or any other copy, since it has not accounted for its copies after the store was restored or upgraded; "+
			"try again once it has run for a grace period, or release orphans that it cannot list with %s", server.Name, releaseOrphans)
	}
	if ledger.RollCallOf(snapshot) != ledger.NotDue {
		if v := scales.WeakestOfAll(server.ID); !v.Safe() {
			return fmt.Errorf("until `tidemark roll-call` says that no volume is away, %w", errLastCopy(snapshot, server, ledger.Entry{Ref: v.Ref}, v))
		}
	}
	if v := scales.WeakestMissing(server.ID); !v.Safe() {
		return fmt.Errorf("a volume may have been away at the roll call, so %w", errLastCopy(snapshot, server, ledger.Entry{Ref: v.Ref}, v))
	}
	return nil
}

func errInDoubt(server placement.Server, d ledger.InDoubt) error {
	example := ""
	if d.First != (ledger.Ref{}) {
		example = fmt.Sprintf(", such as segment %q in table %q", d.First.Name, d.First.Table)
	}
	return fmt.Errorf("server %q keeps copies in doubt that no table lists (%d%s): their change failed in an election, or the store has forgotten it; "+
		"add them again if it was acknowledged; or release them with %s", server.Name, d.Count, example, releaseOrphans)
}

// errLastCopy names a copy, and the segment that cannot stand in for it.
func errLastCopy(snapshot *placement.Snapshot, server placement.Server, e ledger.Entry, weak ledger.Verdict) error {
	what := fmt.Sprintf("the last copy of segment %q in table %q", e.Name, e.Table)
	switch {
	case e.IsRange():
		what = fmt.Sprintf("copies that table %q unlisted in version %d, which wait for segment %q in table %q", e.Table, e.Version, weak.Name, weak.Table)
	case e.Table != weak.Table || e.Name != weak.Name:
		what += fmt.Sprintf(", whose successor is segment %q in table %q", weak.Name, weak.Table)
	}
	return errUnconfirmed(snapshot, server, what, weak)
}

// errUnconfirmed says why a segment cannot stand in for what a server may keep.
func errUnconfirmed(snapshot *placement.Snapshot, server placement.Server, what string, weak ledger.Verdict) error {
	if weak.Behind {
		return fmt.Errorf("server %q may keep %s, which has yet to read as far; try again once it has", server.Name, what)
	}
	s, _ := weak.In(snapshot)
	lacks := "no running server has confirmed"
	switch listed := copies.FleetOf(snapshot); {
	case listed.OnlyExternal(copies.Of(&s)):
		lacks = "is listed on external servers alone"
	case listed.Drained(server.ID).Confirms(copies.Of(&s)):
		lacks = "no running server has confirmed in the last few seconds"
	case listed.Confirms(copies.Of(&s)):
		lacks = "only draining servers have confirmed"
	}
	return fmt.Errorf("server %q may keep %s, which %s; give that a replica or drop it first", server.Name, what, lacks)
}

// checkRetired judges the servers that the change retires, on the placement that it would make. That is recorded as if they
// stayed, so each of their replicas is a leaving copy, whatever the other ops do to its segment.
func (j judge) checkRetired() (op int, _ error) {
	if len(j.retired) == 0 {
		return 0, nil
	}
	delta, _ := j.delta(func(s *slot) (placement.Segment, error) { return j.outcome(s), nil })
	delta.Retire = nil
	delta = ledger.Record(j.head, delta, false)
	delta.Retire = j.retired
	after, err := j.head.Seal(delta)
	if err != nil {
		return 0, err
	}
	for i, o := range j.change.ops {
		if retire, ok := o.(*retireOp); ok {
			// One that is not known was declared by the same change.
			if server, known := j.head.ServerByName(retire.name); known {
				if err := j.checkLeaving(after, server, j.witnessed(j.after).Drained(server.ID)); err != nil {
					return i, err
				}
			}
		}
	}
	return 0, nil
}

// waives reports whether the change takes external servers' word for a segment's leaving copies. The ledger must
// see it then, even if it is put just as it was.
func (d *Draft) waives(s *slot) bool {
	if !d.change.Force || d.change.Stage != nil || !copies.FleetOf(d.head).OnlyClaimed(copies.Of(&s.now)) {
		return false
	}
	for range ledger.Named(d.head, s.table.name, s.now.Name) {
		return true
	}
	return false
}
