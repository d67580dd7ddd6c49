package ops

import (
	"fmt"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/retention"
	"github.com/tidemark/tidemark/internal/store/refusal"
	"github.com/tidemark/tidemark/internal/store/servers/pick"
	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

// LeavesServers reports whether l leaves it to the store which servers list the segment.
func (l *Line) LeavesServers() bool { return len(l.Replicas)+len(l.Offline) == 0 }

// CheckPickable refuses a new segment that names no server, if its table does not say how many it needs.
func (l *Line) CheckPickable(settings placement.Attrs) error {
	if l.LeavesServers() && settings[plan.SettingReplicas]+settings[plan.SettingAgeTiers] == "" {
		return fmt.Errorf("segment %q lists no replicas; name its servers, or give table %q a %s setting and Tidemark will pick them", l.Name, l.Table, plan.SettingReplicas)
	}
	return nil
}

// picking is what a draft keeps while it picks servers for one table.
type picking struct {
	*pick.Picker
	// replaced has, by partition, the segment with the most copies among those that op drops.
	replaced map[int32]*placement.Segment
	op       *replaceOp
	// seen counts the ops that the picker is known to be right after.
	seen int
}

// pickServers returns the servers for next, a new segment that l makes in slot s.
func (d *Draft) pickServers(s *slot, l *Line, next *placement.Segment) ([]placement.ServerID, error) {
	t := s.table
	if t.picking == nil || slices.ContainsFunc(d.change.ops[t.picking.seen:d.op], outdatesPickers) {
		settings := d.finalSettings(t)
		if err := l.CheckPickable(settings); err != nil {
			return nil, err
		}
		t.picking = &picking{Picker: d.newPicker(t, settings)}
	}
	t.picking.seen = d.op
	ids := t.picking.For(next, d.replacedBy(s, next), d.change.picked[l])
	if len(ids) == 0 {
		return nil, refusal.New(refusal.Unconfirmed, "no server that is up can take segment %q in the zones and tiers of table %q, so nothing was changed", l.Name, l.Table)
	}
	if d.change.picked == nil {
		d.change.picked = map[*Line][]placement.ServerID{}
	}
	d.change.picked[l] = slices.Clone(ids)
	d.sweeping = d.sweeping || t.picking.Blind
	s.picked = true
	return ids, nil
}

// Unpick has the next draft choose afresh wherever the last one chose one of these servers.
func (c *Change) Unpick(servers []placement.ServerID) {
	for l, ids := range c.picked {
		c.picked[l] = slices.DeleteFunc(ids, func(id placement.ServerID) bool { return slices.Contains(servers, id) })
	}
}

// outdatesPickers reports whether an op changes the tables that a picker was made from.
func outdatesPickers(o op) bool {
	_, drops := o.(*dropTableOp)
	return drops
}

// finalSettings looks ahead, because a table op can only follow its table's first segment.
func (d *Draft) finalSettings(t *table) placement.Attrs {
	settings := t.settings
	for _, o := range d.change.ops[d.op:] {
		if set, ok := o.(*tableOp); ok && set.name == t.name {
			settings = merged(settings, set.settings)
		}
	}
	return settings
}

// finalServers looks ahead too, so that no pick falls on a server that a later op drains, relabels or retires.
func (d *Draft) finalServers() (servers []placement.Server) {
	later := map[string][]op{}
	for _, o := range d.change.ops[d.op:] {
		switch o := o.(type) {
		case *serverOp:
			later[o.name] = append(later[o.name], o)
		case *retireOp:
			later[o.name] = append(later[o.name], o)
		}
	}
	for s := range d.head.Servers() {
		s, stays := d.serverByID(s.ID), !slices.Contains(d.retired, s.ID)
		for _, o := range later[s.Name] {
			if edit, ok := o.(*serverOp); ok {
				s = edit.edited(s)
			} else {
				stays = false
			}
		}
		if stays {
			servers = append(servers, s)
		}
	}
	return servers
}

func (d *Draft) newPicker(t *table, settings placement.Attrs) *pick.Picker {
	// Ids are never used twice, so each change draws differently, and the same on every head.
	from := pick.Table{Settings: settings, Servers: d.finalServers(), Seed: d.nextID, Now: retention.Now(d.head, time.Now())}
	if !t.dropped {
		from.Segments = t.base
	}
	if d.change.Fills != nil {
		from.Fills = d.change.Fills()
	}
	return pick.New(from)
}

// replacedBy returns the segment whose place next takes, or nil.
func (d *Draft) replacedBy(s *slot, next *placement.Segment) *placement.Segment {
	if s.existed {
		return &s.before
	}
	o, replacing := d.change.ops[d.op].(*replaceOp)
	if !replacing {
		return nil
	}
	p := s.table.picking
	if p.op != o {
		p.op, p.replaced = o, map[int32]*placement.Segment{}
		for _, name := range o.drop {
			old := &s.table.slots[name].before
			if most := p.replaced[old.Partition]; most == nil || len(old.Online) > len(most.Online) {
				p.replaced[old.Partition] = old
			}
		}
	}
	if old := p.replaced[next.Partition]; old != nil && len(old.Online) > 0 {
		return old
	}
	return nil
}

// askAgain has every server that should hold s load it, for other data under the same name.
func askAgain(s *placement.Segment) {
	awaited := slices.DeleteFunc(slices.Clone(s.Offline), func(id placement.ServerID) bool { return slices.Contains(s.Disabled, id) })
	s.Online, s.Offline = slices.Concat(s.Online, awaited), s.Disabled
	slices.Sort(s.Online)
}
