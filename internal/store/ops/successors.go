package ops

import (
	"fmt"
	"sync"

	"github.com/tidemark/tidemark/internal/store/servers/copies"
	"github.com/tidemark/tidemark/placement"
)

// A segment's successors are what a replace, an import or a revert adds in its place. Once it is
// dropped nothing ties them together, and its servers unload it without question.
// So a successor may lose nothing at all, and this is the only check.

// successorLoss says why a segment cannot succeed those that lose this much by it.
func successorLoss(loss copies.Loss, table, name string) error {
	switch {
	case loss.Has(copies.Unconfirmed | copies.OnlyWord):
		return fmt.Errorf("segment %q would replace confirmed copies, and no server has confirmed it", name)
	case loss.Has(copies.Unusable):
		return fmt.Errorf("segment %q would replace data that can be queried, and has no usable replica", name)
	case loss.Has(copies.Barred):
		return fmt.Errorf("segment %q would have no usable replica in a zone or tier that table %q requires", name, table)
	case loss.Has(copies.OnlyDraining):
		return errOnlyDraining(name)
	}
	return nil
}

// checkReplaces judges what each replace adds against all that it succeeds, through earlier ones too.
func (j judge) checkReplaces() (op int, _ error) {
	succeeded := map[*slot]copies.Replicas{}
	for i, o := range j.change.ops {
		replace, ok := o.(*replaceOp)
		if !ok || len(replace.drop) == 0 {
			continue
		}
		t := j.byName[replace.table]
		var was copies.Replicas
		for _, name := range replace.drop {
			s := t.slots[name]
			was = was.With(succeeded[s])
			if s.existed {
				was = was.With(copies.Of(&s.before))
			}
		}
		stake := j.trade(t).Dropping(was)
		for _, line := range replace.add {
			s := t.slots[line.Name]
			succeeded[s] = was
			if !s.exists {
				continue
			}
			is := copies.Of(new(j.outcome(s)))
			loss := stake.Loss(is)
			// Under a local zone, a late load must not leave out a zone that the writer named.
			if j.after.Bars(j.after, t.settings, s.now.Online, is.Online) {
				loss |= copies.Barred
			}
			if err := successorLoss(loss, t.name, line.Name); err != nil {
				return i, err
			}
		}
	}
	return 0, nil
}

// checkSwaps judges the data that a job brings without a stage, table by table. Its ops do not say which rows go where.
// So a new name succeeds each segment that gives up rows, and a name that gets other data succeeds the names that go.
func (j judge) checkSwaps() (op int, _ error) {
	if !j.change.OfJob || j.change.Stage != nil {
		return 0, nil
	}
	reverts := j.change.restores()
	goes, dropped := make([]copies.Replicas, len(j.tables)), make([]copies.Replicas, len(j.tables))
	bringsOnline := make([]bool, len(j.tables))
	for _, s := range j.slots {
		i := s.table.index
		if s.exists && !s.sameContent() && len(s.now.Online) > 0 {
			bringsOnline[i] = true
		}
		if s.existed && !s.exists {
			dropped[i] = dropped[i].With(copies.Of(&s.before))
		}
		if givesUpRows(s, reverts) {
			goes[i] = goes[i].With(copies.Of(&s.before))
		}
	}
	forNew, forReused := make([]copies.Stake, len(j.tables)), make([]copies.Stake, len(j.tables))
	for i, t := range j.tables {
		forNew[i], forReused[i] = j.trade(t).Dropping(goes[i]), j.trade(t).Dropping(dropped[i])
	}
	for _, s := range j.slots {
		if !s.exists || s.sameContent() {
			continue
		}
		stake := forNew[s.table.index]
		if s.existed {
			stake = forReused[s.table.index]
		}
		// Whether draining servers may have it alone depends on its own name's.
		loss := stake.Loss(copies.Of(new(j.outcome(s)))) &^ copies.OnlyDraining
		// A line with no replica online says, in so many words, that it cannot be read yet.
		// It still cannot stand in for a registered server's copies.
		if len(s.now.Online) == 0 {
			loss &^= copies.Unusable | copies.Barred
			// A stream's next segment is listed before its server has it. It states no data, so others are the successors.
			if bringsOnline[s.table.index] && !s.existed && s.now.Rows == 0 && s.now.Content == "" && s.now.End == placement.NoEnd {
				loss &^= copies.Unconfirmed
			}
		}
		if err := successorLoss(loss, s.table.name, s.now.Name); err != nil {
			return s.op, err
		}
	}
	return 0, nil
}

// givesUpRows reports whether a job may be moving rows from a segment to a new name. An import that gives
// a name other data with as many rows only refreshes it. A revert may be undoing a merge, whatever the counts.
func givesUpRows(s *slot, reverts bool) bool {
	switch {
	case !s.existed || s.exists && s.sameContent():
		return false
	case !s.exists || reverts:
		return true
	}
	return s.now.Rows < s.before.Rows
}

// checkGeneration judges what a switch brings. In one that is whole, each segment succeeds all
// that go. In another it succeeds the names that go, and is a put for the segment of its own name.
func (j judge) checkGeneration(t *table, shown *placement.Table) error {
	var all copies.Replicas
	shown.Scan(placement.Filter{}, new(placement.Batch), func(b *placement.Batch) bool {
		for _, g := range b.Groups {
			all = all.With(copies.OfGroup(b, g))
		}
		return true
	})
	everything := j.trade(t).Dropping(all)
	dropped := sync.OnceValue(func() copies.Stake {
		stays := func(name string) bool {
			_, found := t.base.Lookup(name)
			return found
		}
		var was copies.Replicas
		for s := range shown.Besides(t.base) {
			if j.change.Stage.Whole || !stays(s.Name) {
				was = was.With(copies.Of(s))
			}
		}
		return j.trade(t).Dropping(was)
	})
	var err error
	t.base.Scan(placement.Filter{}, new(placement.Batch), func(b *placement.Batch) bool {
		for _, g := range b.Groups {
			is := copies.OfGroup(b, g)
			// Nearly always it could stand in for the whole table, which spares finding out what goes.
			if everything.Loss(is) == 0 {
				continue
			}
			for i := int(g.From); i < int(g.To) && err == nil; i++ {
				if s := b.Segment(i); !shown.Has(&s) {
					err = j.checkArrival(t, &s, shown, dropped())
				}
			}
		}
		return err == nil
	})
	return err
}

func (j judge) checkArrival(t *table, s *placement.Segment, shown *placement.Table, dropped copies.Stake) error {
	// Whether draining servers may have it alone depends on its own name's, below.
	if err := successorLoss(dropped.Loss(copies.Of(s))&^copies.OnlyDraining, t.name, s.Name); err != nil {
		return err
	}
	old, _ := shown.Lookup(s.Name)
	return j.segmentLoss(j.trade(t).Loss(copies.Of(&old), copies.Of(s)), t, s)
}
