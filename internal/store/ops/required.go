package ops

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/tidemark/tidemark/internal/store/servers/copies"
	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

// A table's requirement and its servers' labels decide together which replicas routers may
// ask. So a change of either can strand segments that it does not name. Both are rare,
// and read the whole table, as a drain does.

// relabels reports whether the change gives a server another zone or tier. Any table may come to require the old one.
func (d *Draft) relabels() bool {
	for id, s := range d.servers {
		if old, known := d.head.Server(id); known && (old.Attrs["zone"] != s.Attrs["zone"] || old.Attrs["tier"] != s.Attrs["tier"]) {
			return true
		}
	}
	return false
}

// barrable returns the tables in which the change may bar a replica that could be asked.
func (d *Draft) barrable() (names []string) {
	relabels := d.relabels()
	if relabels {
		for t := range d.head.Tables() {
			if d.byName[t.Name()] == nil && plan.RequirementOf(t.Settings()) != (plan.Requirement{}) {
				names = append(names, t.Name())
			}
		}
	}
	for _, t := range d.tables {
		required := plan.RequirementOf(t.settings)
		if !t.dropped && required != (plan.Requirement{}) && (relabels || required != plan.RequirementOf(t.base.Settings())) {
			names = append(names, t.name)
		}
	}
	return names
}

// checkHandedOver refuses to give a half, in place of the other's segments, one that its requirement lets no router ask.
func (j judge) checkHandedOver(t *table) (op int, _ error) {
	if plan.RequirementOf(t.settings) == (plan.Requirement{}) {
		return 0, nil
	}
	dropped := j.droppedBeside(t.name)
	if len(dropped) == 0 {
		return 0, nil
	}
	askable := j.after.Askable(t.settings, j.nextServer)
	for _, s := range j.slots {
		if s.table == t && s.bringsSealed() && dropped.Meet(&s.now) && askable.Count(j.outcome(s).Online) == 0 {
			return s.op, fmt.Errorf("segment %q takes the place of the other half's, and would have no usable replica in a zone or tier that table %q requires; "+
				"give it one there first", s.now.Name, t.name)
		}
	}
	return 0, nil
}

// moment is a time at which a change may not bar replicas.
type moment struct {
	before, after copies.Fleet
	// online returns the replicas that are online then.
	online func(copies.Replicas) []placement.ServerID
}

// checkBarred refuses to leave segments with no replica that routers may ask: now, or once every server runs and has loaded.
func (j judge) checkBarred(name string) error {
	t := j.byName[name]
	if t == nil {
		base := j.head.Table(name)
		t = &table{name: name, base: base, settings: base.Settings()}
	}
	// That the change declares a server down is not this check's concern.
	relabelled := copies.Fleet{Server: func(id placement.ServerID) placement.Server {
		server, _ := j.head.Server(id)
		if server.Name == "" {
			return j.serverByID(id)
		}
		server.Attrs = j.serverByID(id).Attrs
		return server
	}}
	fleet := copies.FleetOf(j.head)
	now := moment{fleet, relabelled, func(r copies.Replicas) []placement.ServerID { return r.Online }}
	if err := j.checkBarredAt(now, t); err != nil {
		return err
	}
	if err := j.checkBarredAt(moment{fleet.Restarted(), relabelled.Restarted(), copies.Replicas.Loaded}, t); err != nil {
		return fmt.Errorf("once every server that is not declared down runs and has loaded, %w", err)
	}
	return nil
}

func (j judge) checkBarredAt(m moment, t *table) error {
	was, is := m.before.Askable(t.base.Settings(), j.head.NextServerID()), m.after.Askable(t.settings, j.nextServer)
	if err := j.checkStranded(m, t, was, is, "a zone or tier that it requires"); err != nil || plan.RequirementOf(t.settings).Zone != plan.LocalZone {
		return err
	}
	// Each zone's routers are on their own.
	for _, zone := range j.zonesOf(m, t) {
		was, is := m.before.AskableFrom(zone, t.base.Settings(), j.head.NextServerID()), m.after.AskableFrom(zone, t.settings, j.nextServer)
		if err := j.checkStranded(m, t, was, is, fmt.Sprintf("zone %q, whose routers may ask no other", zone)); err != nil {
			return err
		}
	}
	return nil
}

// zonesOf lists the zones that have a usable replica of a table, before the change or after. The store takes each to have a router.
func (j judge) zonesOf(m moment, t *table) []string {
	holds := make([]bool, j.nextServer)
	note := func(r copies.Replicas) {
		for _, id := range m.online(r) {
			holds[id] = true
		}
	}
	t.base.Scan(placement.Filter{}, new(placement.Batch), func(b *placement.Batch) bool {
		for _, g := range b.Groups {
			note(copies.OfGroup(b, g))
		}
		return true
	})
	for _, s := range t.slots {
		if s.exists {
			note(copies.Of(new(j.outcome(s))))
		}
	}
	zones := map[string]bool{}
	for id, held := range holds {
		for _, fleet := range [...]copies.Fleet{m.before, m.after} {
			if server := fleet.Server(placement.ServerID(id)); held && server.State() != placement.Down {
				zones[server.Attrs["zone"]] = true
			}
		}
	}
	delete(zones, "")
	return slices.Sorted(maps.Keys(zones))
}

// checkStranded refuses to leave segments, which have a replica among the servers in was, none among those in is.
func (j judge) checkStranded(m moment, t *table, was, is copies.Askable, where string) error {
	stranded, example := 0, ""
	t.base.Scan(placement.Filter{}, new(placement.Batch), func(b *placement.Batch) bool {
		for _, g := range b.Groups {
			if online := m.online(copies.OfGroup(b, g)); was.Count(online) == 0 || is.Count(online) > 0 {
				continue
			}
			for i := int(g.From); i < int(g.To); i++ {
				if len(t.slots) > 0 || example == "" {
					segment := b.Name(i)
					if s := t.slots[segment]; s != nil && (!s.exists || is.Count(m.online(copies.Of(new(j.outcome(s))))) > 0) {
						continue
					}
					example = cmp.Or(example, segment)
				}
				stranded++
			}
		}
		return true
	})
	if stranded > 0 {
		return fmt.Errorf("%d segments of table %q, such as %q, would have no usable replica in %s, so their queries would be refused; "+
			"give them one there first, or let `tidemark balance` do that afterwards", stranded, t.name, example, where)
	}
	return nil
}

// blameBarring returns the last op that can have barred a replica.
func (d *Draft) blameBarring() int {
	for i, o := range slices.Backward(d.change.ops) {
		switch o.(type) {
		case *tableOp, *serverOp:
			return i
		}
	}
	return 0
}
