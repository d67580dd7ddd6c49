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

// checkBarred refuses to leave segments with no replica that routers may ask.
func (j judge) checkBarred(name string) error {
	t := j.byName[name]
	if t == nil {
		base := j.head.Table(name)
		t = &table{base: base, settings: base.Settings()}
	}
	// Whether a server is down is not this check's concern.
	relabelled := copies.Fleet{Server: func(id placement.ServerID) placement.Server {
		server, _ := j.head.Server(id)
		if server.Name == "" {
			return j.serverByID(id)
		}
		server.Attrs = j.serverByID(id).Attrs
		return server
	}}
	fleet := copies.FleetOf(j.head)
	was, is := fleet.Askable(t.base.Settings(), j.head.NextServerID()), relabelled.Askable(t.settings, j.nextServer)
	if err := j.checkStranded(name, t, was, is, "a zone or tier that it requires"); err != nil || plan.RequirementOf(t.settings).Zone != plan.LocalZone {
		return err
	}
	// Each zone's routers are on their own.
	for _, zone := range zonesOf(t.base, fleet, fleet.Askable(nil, j.head.NextServerID())) {
		was, is := fleet.AskableFrom(zone, t.base.Settings(), j.head.NextServerID()), relabelled.AskableFrom(zone, t.settings, j.nextServer)
		if err := j.checkStranded(name, t, was, is, fmt.Sprintf("zone %q, whose routers may ask no other", zone)); err != nil {
			return err
		}
	}
	return nil
}

// zonesOf lists the zones that have a usable replica of a table. The store takes each to have a router.
func zonesOf(t *placement.Table, fleet copies.Fleet, askable copies.Askable) []string {
	holds := make([]bool, len(askable))
	t.Scan(placement.Filter{}, new(placement.Batch), func(b *placement.Batch) bool {
		for _, g := range b.Groups {
			for _, id := range b.Online(g) {
				holds[id] = askable[id]
			}
		}
		return true
	})
	zones := map[string]bool{}
	for id, held := range holds {
		if zone := fleet.Server(placement.ServerID(id)).Attrs["zone"]; held && zone != "" {
			zones[zone] = true
		}
	}
	return slices.Sorted(maps.Keys(zones))
}

// checkStranded refuses to leave segments, which have a replica among the servers in was, none among those in is.
func (j judge) checkStranded(name string, t *table, was, is copies.Askable, where string) error {
	stranded, example := 0, ""
	t.base.Scan(placement.Filter{}, new(placement.Batch), func(b *placement.Batch) bool {
		for _, g := range b.Groups {
			if was.Count(b.Online(g)) == 0 || is.Count(b.Online(g)) > 0 {
				continue
			}
			for i := int(g.From); i < int(g.To); i++ {
				if len(t.slots) > 0 || example == "" {
					segment := b.Name(i)
					if s := t.slots[segment]; s != nil && (!s.exists || is.Count(j.outcome(s).Online) > 0) {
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
			"give them one there first, or let `tidemark balance` do that afterwards", stranded, name, example, where)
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
