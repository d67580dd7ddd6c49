package ops

import (
	"maps"
	"slices"

	"github.com/tidemark/tidemark/internal/hybrid"
	"github.com/tidemark/tidemark/internal/store/refusal"
	"github.com/tidemark/tidemark/internal/store/write/premise"
	"github.com/tidemark/tidemark/internal/store/write/stage"
	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

// checkHandovers puts each hybrid table whose answers the change may alter to [hybrid.Step.Check].
func (d *Draft) checkHandovers(head *placement.Snapshot) error {
	checked := map[string]bool{}
	for _, t := range d.tables {
		for _, name := range t.hybridsAtStake(head) {
			if checked[name] {
				continue
			}
			checked[name] = true
			if err := d.checkHandover(head, name); err != nil {
				return d.blame(t.op, refusal.Invalid, err)
			}
		}
	}
	return nil
}

func (d *Draft) checkHandover(head *placement.Snapshot, name string) error {
	after, err := d.sketch(head, name)
	if err != nil {
		return err
	}
	c := d.change
	restores := c.restores()
	step := hybrid.Step{
		Table: name, Before: head, After: after,
		Declares: c.declares(name), Imports: c.OfJob && !restores, Restores: restores, Force: c.Force,
		SetsAside: d.setsAside(after.Table(name).Settings()[plan.SettingLiveTable]),
	}
	if err := step.Check(); err != nil {
		return err
	}
	d.noteJoin(step)
	if !step.Converts() {
		return nil
	}
	return d.claimConversion(step)
}

// setsAside returns the [hybrid.Step.SetsAside] of a live half.
func (d *Draft) setsAside(live string) func(*placement.Segment) bool {
	sides := slices.DeleteFunc(slices.Clone(d.tables), func(t *table) bool { return t.settings[hybrid.SettingAsideOf] != live })
	return func(gone *placement.Segment) bool {
		return slices.ContainsFunc(sides, func(side *table) bool {
			was, is := d.byName[live].prior(gone.Name), side.slots[gone.Name] // Only a slot has the content.
			return was != nil && is != nil && is.bringsSealed() && stage.SameDescription(&is.now, was)
		})
	}
}

// AddRecords adds to the draft's delta what its caller states, and what the store records of
// its effects. That rests on whole tables, so it is as of the head that the draft was last checked on.
func (d *Draft) AddRecords(delta *placement.Delta) {
	delta.Facts = slices.Concat(delta.Facts, d.rebuilt.Facts(), d.records, d.keptAgain, d.stated())
}

// restores reports whether the change brings back earlier segments, as a revert does.
func (c *Change) restores() bool {
	if c.Stage != nil && premise.Job(c.Stage.Job).IsRevert() {
		return true
	}
	return slices.ContainsFunc(c.ops, func(o op) bool {
		switch o := o.(type) {
		case *putOp:
			return o.Was != nil
		case *replaceOp:
			return slices.ContainsFunc(o.add, func(l *Line) bool { return l.Was != nil })
		}
		return false
	})
}

// hybridsAtStake returns the hybrid tables that this one is, or is a half of, unless the change only moves its replicas.
func (t *table) hybridsAtStake(head *placement.Snapshot) []string {
	hybrids := hybrid.Over(head, t.name)
	_, _, wasHybrid := plan.HalvesOf(t.base.Settings())
	if _, _, isHybrid := plan.HalvesOf(t.settings); isHybrid || wasHybrid {
		hybrids = append(hybrids, t.name)
	}
	if len(hybrids) == 0 || t.switches || t.dropped || !maps.Equal(t.settings, t.base.Settings()) {
		return hybrids
	}
	for _, s := range t.slots {
		if s.exists != s.existed || s.now.ID != s.before.ID || s.now.Start != s.before.Start || s.now.End != s.before.End {
			return hybrids
		}
	}
	return nil
}

// sketch returns head with a hybrid table and its halves as the change leaves
// them, but for replicas, which are not settled yet.
func (d *Draft) sketch(head *placement.Snapshot, whole string) (*placement.Snapshot, error) {
	settings := head.Table(whole).Settings()
	if t := d.byName[whole]; t != nil {
		settings = t.settings
	}
	history, live, _ := plan.HalvesOf(settings)
	formerLive := head.Table(whole).Settings()[plan.SettingLiveTable] // Its retention may start to apply.
	var delta placement.Delta
	for _, name := range slices.Compact(slices.Sorted(slices.Values([]string{whole, history, live, formerLive}))) {
		t := d.byName[name]
		if t == nil || !t.exists && t.base == nil {
			continue
		}
		td := placement.TableDelta{Name: name, Drop: t.dropped && t.base != nil, Take: t.switches}
		if t.exists {
			td.Settings = merged(t.settings, nil)
		}
		for _, s := range t.slots {
			switch {
			case t.switches: // It edits no segment: its slots are only for their replicas to catch up.
			case s.exists:
				td.Put = append(td.Put, placement.Segment{ID: s.now.ID, Name: s.now.Name, Start: s.now.Start, End: s.now.End, Partition: s.now.Partition, Growing: s.now.Growing, Rows: s.now.Rows})
			case s.existed && !t.dropped:
				td.Remove = append(td.Remove, s.before.Name)
			}
		}
		delta.Tables = append(delta.Tables, td)
	}
	return head.Seal(&delta)
}
