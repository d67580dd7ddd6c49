package ops

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/tidemark/tidemark/internal/store/log/history"
	"github.com/tidemark/tidemark/internal/store/refusal"
	"github.com/tidemark/tidemark/internal/store/servers/labels"
	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

// maxSettings bounds the settings of one table.
const maxSettings = 64

type serverOp struct {
	name    string
	state   *placement.State
	address *string
	labels  map[string]string
}

func (*serverOp) kind() string            { return "server" }
func (*serverOp) touch(func(history.Ref)) {}

func (o *serverOp) apply(d *Draft) error {
	s, known := d.server(o.name)
	if !known {
		if o.state == nil {
			return fmt.Errorf("unknown server %q; give a state to declare it", o.name)
		}
		if d.nextServer > placement.MaxServerID {
			return fmt.Errorf("the store has had its limit of %d servers", placement.MaxServerID)
		}
		s = placement.Server{ID: d.nextServer, Name: o.name, External: true}
		d.nextServer++
	}
	if err := o.checkOwn(s); err != nil {
		return err
	}
	d.setServer(o.edited(s))
	return nil
}

func (o *serverOp) edited(s placement.Server) placement.Server {
	if o.state != nil {
		s.Declared = *o.state
	}
	if o.address != nil {
		s.Address = *o.address
	}
	s.Attrs = merged(s.Attrs, o.labels)
	return s
}

// checkOwn refuses to change what a server says of itself, which the roster would put back.
func (o *serverOp) checkOwn(s placement.Server) error {
	if s.External {
		return nil
	}
	if o.address != nil && *o.address != s.Address {
		return fmt.Errorf("server %q gives its own address; restart it with another", s.Name)
	}
	for _, key := range slices.Sorted(maps.Keys(o.labels)) {
		if labels.Given(s.Attrs, key) && o.labels[key] != s.Attrs[key] {
			return fmt.Errorf("server %q gives its own %s, %q; restart it with another, or with none", s.Name, key, s.Attrs[key])
		}
	}
	return nil
}

// merged returns attrs with edits made. An empty value removes its key.
func merged(attrs placement.Attrs, edits map[string]string) placement.Attrs {
	out := placement.Attrs{}
	maps.Copy(out, attrs)
	maps.Copy(out, edits)
	maps.DeleteFunc(out, func(_, value string) bool { return value == "" })
	return out
}

// drainOp is a server op with a check. Being an op, it is made on the true
// head, so two drains cannot each count on the other's replica.
type drainOp struct{ name string }

func (*drainOp) kind() string            { return "drain" }
func (*drainOp) touch(func(history.Ref)) {}

func (o *drainOp) apply(d *Draft) error {
	server, known := d.server(o.name)
	switch {
	case len(d.change.ops) > 1:
		return errors.New("it must be the only op in its change")
	case !known:
		return fmt.Errorf("unknown server %q", o.name)
	}
	d.sweeping = true
	if !d.change.Force {
		if err := d.checkDrain(server); err != nil {
			return refusal.New(refusal.NeedsForce, "%v, or set force", err)
		}
		d.drainGrowing(server)
	}
	if server.Declared == placement.Up {
		server.Declared = placement.Draining
	}
	d.setServer(server)
	return nil
}

type retireOp struct{ name string }

func (*retireOp) kind() string            { return "retire_server" }
func (*retireOp) touch(func(history.Ref)) {}

func (o *retireOp) apply(d *Draft) error {
	server, err := d.stoppedServer(o.name)
	if err != nil {
		return err
	}
	d.sweeping = true
	if !d.change.Force {
		d.drainGrowing(server)
	}
	for t := range d.head.Tables() {
		for _, ref := range listing(t, server.ID) {
			d.slot(ref)
		}
	}
	if err := d.unlistAll(server); err != nil {
		return err
	}
	d.retireServer(server)
	return nil
}

func (d *Draft) stoppedServer(name string) (placement.Server, error) {
	server, known := d.server(name)
	switch {
	case !known:
		return server, fmt.Errorf("unknown server %q", name)
	case server.Alive && !server.External:
		return server, fmt.Errorf("server %q is running and would register again; drain and stop it first", name)
	}
	return server, nil
}

// unlistAll takes a server off every segment that the draft has.
func (d *Draft) unlistAll(server placement.Server) error {
	for _, s := range d.slots {
		if !s.exists || !lists(&s.now, server.ID) {
			continue
		}
		// Whether the other replicas can stand in is judged with the whole change.
		unlist(&s.now, server.ID)
		if len(s.now.Online)+len(s.now.Offline) == 0 {
			return fmt.Errorf("server %q has the only replica of segment %q in table %q; move or drop that first", server.Name, s.now.Name, s.table.name)
		}
	}
	return nil
}

type tableOp struct {
	name     string
	settings map[string]string
	evidence
}

func (*tableOp) kind() string            { return "table" }
func (*tableOp) touch(func(history.Ref)) {}

func (o *tableOp) apply(d *Draft) error {
	t := d.table(o.name)
	t.exists = t.exists || o.makesHybrid()
	t.op = d.op
	if !t.exists {
		return fmt.Errorf("unknown table %q", o.name)
	}
	if err := cmp.Or(o.checkStatesChecked(d, t), o.checkSettled(d.head), o.checkBounds(d.head), o.checkBands(d.head), o.checkStages(d.head)); err != nil {
		return err
	}
	t.settings = merged(t.settings, o.settings)
	if err := o.weigh(t); err != nil {
		return err
	}
	if len(t.settings) > maxSettings {
		return fmt.Errorf("table %q would have over %d settings", o.name, maxSettings)
	}
	return nil
}

// checkTargets refuses settings that do not go together. A table that has such already can still be changed.
func (d *Draft) checkTargets() error {
	for _, t := range d.tables {
		if _, err := plan.ReadTargets(t.settings); err != nil {
			if _, already := plan.ReadTargets(t.base.Settings()); already == nil {
				return d.blame(t.op, refusal.Invalid, fmt.Errorf("table %q: %w", t.name, err))
			}
		}
	}
	return nil
}

type dropTableOp struct{ name string }

func (*dropTableOp) kind() string                    { return "drop_table" }
func (o *dropTableOp) touch(yield func(history.Ref)) { yield(history.Ref{Table: o.name}) }

func (o *dropTableOp) apply(d *Draft) error {
	t := d.table(o.name)
	if !t.exists {
		return fmt.Errorf("unknown table %q", o.name)
	}
	d.sweeping = true
	for _, s := range t.slots {
		s.existed, s.exists = false, false
	}
	t.exists, t.dropped, t.size, t.settings, t.op = false, true, 0, nil, d.op
	return nil
}
