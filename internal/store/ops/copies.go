package ops

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/tidemark/tidemark/internal/store/refusal"
	"github.com/tidemark/tidemark/internal/store/servers/copies"
	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

// This file puts a draft to the rule of package copies. It looks only at each
// segment before and after, so no op needs a check of its own.

// givesUp reports whether the change may give a copy up: it drops the segment,
// or gives it other servers, content or partition. So may a line that puts others online.
// A replica op, or a line that switches them all off, says just what it means, and is not questioned.
func (s *slot) givesUp() bool {
	if !s.existed || !s.exists {
		return s.existed
	}
	unlisted := func(id placement.ServerID) bool { return !lists(&s.now, id) }
	offline := func(id placement.ServerID) bool { return !slices.Contains(s.now.Online, id) }
	return !s.sameContent() || s.before.Partition != s.now.Partition ||
		s.put && len(s.now.Online) > 0 && slices.ContainsFunc(s.before.Online, offline) ||
		len(s.before.Online)+len(s.before.Offline) != len(s.now.Online)+len(s.now.Offline) ||
		slices.ContainsFunc(s.before.Online, unlisted) || slices.ContainsFunc(s.before.Offline, unlisted)
}

// maySplit reports whether the change may leave a server without all of the segment's partition.
func (s *slot) maySplit() bool { return s.givesUp() || s.exists && !s.existed }

// addedOffline reports whether the writer adds the segment with every replica offline. That says, in
// so many words, that its rows exist and cannot be read. To refuse it would leave answers complete without them.
func (s *slot) addedOffline() bool { return s.exists && !s.existed && len(s.now.Online) == 0 }

// restOnPartitions notes that the verdict depends on segments that the change
// does not name. Otherwise two moves could each count on the other's server.
func (d *Draft) restOnPartitions() {
	d.sweeping = d.sweeping || slices.ContainsFunc(d.slots, func(s *slot) bool {
		return copies.NeedsWholePartitions(s.table.settings) && s.maySplit()
	})
}

// judgeCopies refuses a change that gives up a copy with nothing to stand in for it.
func (d *Draft) judgeCopies(confirmed func(placement.ServerID, placement.SegmentID) bool) error {
	if d.change.Force {
		return nil
	}
	settled := d.judge(func(s *slot) placement.Segment {
		next, _ := d.settle(s, confirmed) // The caller has settled every slot without error.
		return next
	})
	op, err := settled.objection()
	if err == nil {
		return nil
	}
	// If only a late load is in the way, the writer should try again, not force.
	if _, asAsked := d.judge(func(s *slot) placement.Segment { return s.now }).objection(); asAsked == nil {
		return d.blame(op, refusal.Unconfirmed, fmt.Errorf("a server did not confirm in time, so nothing was changed; without it, %w", err))
	}
	advice := "set force if that is meant"
	switch d.change.ops[op].(type) {
	case *retireOp, *shedOp:
		advice = "set force to retire it anyway"
		settled.forgone = d.parting
		if _, still := settled.objection(); still == nil {
			advice = "give it another there; or, if no router needs one, declare the server down first, as `tidemark retire --zone` does"
		}
	}
	return d.blame(op, refusal.NeedsForce, fmt.Errorf("%w; %s", err, advice))
}

// judge weighs one outcome of a draft.
type judge struct {
	*Draft
	before, after copies.Fleet
	forgone       []placement.ServerID // See [copies.Trade].
	outcome       func(*slot) placement.Segment
}

func (d *Draft) judge(outcome func(*slot) placement.Segment) judge {
	listed := copies.FleetOf(d.head)
	forgone := slices.DeleteFunc(slices.Clone(d.parting), func(id placement.ServerID) bool { return listed.Server(id).Declared != placement.Down })
	after := copies.Fleet{Server: d.serverByID}
	if len(d.parting) > len(d.retired) {
		after = d.witnessed(after) // A shed counts only the copies that its retirement would.
	}
	return judge{d, listed.Crediting(d.parting...), after, forgone, outcome}
}

// objection returns the first loss, and the op to blame for it.
func (j judge) objection() (op int, _ error) {
	if op, err := j.checkReplaces(); err != nil {
		return op, err
	}
	for _, s := range j.slots {
		if err := cmp.Or(j.checkSegment(s), j.checkDrained(s)); err != nil {
			return s.op, err
		}
	}
	if op, err := j.checkWords(); err != nil {
		return op, err
	}
	if op, err := j.checkSwaps(); err != nil {
		return op, err
	}
	for _, t := range j.tables {
		if err := j.checkRequirement(t); err != nil {
			return t.op, err
		}
		if op, err := j.checkHandedOver(t); err != nil {
			return op, err
		}
		if op, err := j.checkPartitions(t); err != nil {
			return op, err
		}
		if op, err := j.checkStoppedPartitions(t); err != nil {
			return op, err
		}
	}
	for _, table := range j.barrable() {
		if err := j.checkBarred(table); err != nil {
			return j.blameBarring(), err
		}
	}
	return j.checkRetired()
}

func (j judge) trade(t *table) copies.Trade {
	return copies.Trade{Before: j.before, After: j.after, Settings: t.settings, Forgone: j.forgone}
}

// loss returns what a segment that is listed after the change would lose, and how it ends up.
func (j judge) loss(s *slot) (copies.Loss, placement.Segment) {
	draining := func(id placement.ServerID) bool { return j.serverByID(id).Declared == placement.Draining }
	var was copies.Replicas
	switch {
	case s.exists && s.givesUp():
		was = copies.Of(&s.before)
	case !s.exists || s.existed || !slices.ContainsFunc(s.now.Online, draining):
		return 0, placement.Segment{}
	}
	next, weigh := j.outcome(s), j.trade(s.table).Stake
	if j.succeedsItsName(s) {
		weigh = j.trade(s.table).Succeeding
	}
	return weigh(was).Loss(copies.Of(&next)), next
}

// succeedsItsName reports whether a replace or a stream's commit gives a name other content.
func (j judge) succeedsItsName(s *slot) bool {
	if !s.existed || s.sameContent() {
		return false
	}
	_, replaced := j.change.ops[s.op].(*replaceOp)
	return replaced || s.before.Growing
}

func (j judge) checkSegment(s *slot) error {
	loss, next := j.loss(s)
	if loss == 0 {
		return nil
	}
	if len(next.Online) > 0 && loss.Has(copies.OnlyWord) {
		return j.segmentLoss(loss, s.table, &next)
	}
	for _, id := range j.parting {
		if lists(&s.before, id) && loss.Has(copies.Unusable|copies.Unconfirmed) {
			return fmt.Errorf("server %q has the last online replica of segment %q in table %q", j.before.Server(id).Name, next.Name, s.table.name)
		}
	}
	if _, setsServersOnly := j.change.ops[s.op].(*replicasOp); setsServersOnly && len(next.Online) == 0 && loss.Has(copies.Unusable) {
		return fmt.Errorf("segment %q would have only replicas that a writer has set offline", next.Name)
	}
	return j.segmentLoss(loss, s.table, &next)
}

// segmentLoss says why a segment cannot lose this much under its own name. It may be left
// unconfirmed, since the old server must then keep its copy until another stands in.
func (j judge) segmentLoss(loss copies.Loss, t *table, next *placement.Segment) error {
	switch {
	case loss.Has(copies.OnlyWord):
		return fmt.Errorf("segment %q would give up its last confirmed copy for external server %q, which confirms nothing", next.Name, j.firstExternal(next))
	case len(next.Online) == 0:
		return nil // The writer set every replica offline, in so many words.
	case loss.Has(copies.Unusable):
		return fmt.Errorf("segment %q would be online only on servers that are down", next.Name)
	case loss.Has(copies.Barred):
		return fmt.Errorf("segment %q would lose its last usable replica in a zone or tier that table %q requires", next.Name, t.name)
	case loss.Has(copies.OnlyDraining):
		return errOnlyDraining(t, next.Name)
	}
	return nil
}

func errOnlyDraining(t *table, name string) error {
	if plan.RequirementOf(t.settings) != (plan.Requirement{}) {
		return fmt.Errorf("in a zone or tier that table %q requires, segment %q would be confirmed only on servers that are draining", t.name, name)
	}
	return fmt.Errorf("segment %q would be confirmed only on servers that are draining", name)
}

func (j judge) firstExternal(s *placement.Segment) string {
	ids := slices.Concat(s.Online, s.Offline)
	i := slices.IndexFunc(ids, func(id placement.ServerID) bool { return j.serverByID(id).External })
	return j.serverByID(ids[i]).Name
}

// checkPartitions looks at each partition of t in which a copy is given up, or a segment added.
func (j judge) checkPartitions(t *table) (op int, _ error) {
	online := func(s *slot) []placement.ServerID { return j.outcome(s).Online }
	return j.findSplit(t, (*slot).maySplit, online, func(e copies.Edit) bool {
		return j.before.Splits(j.after, e) || j.before.Forgoing(j.forgone...).SplitsAllowed(j.after, t.settings, e)
	})
}

// checkStoppedPartitions keeps a move from splitting what a required zone or tier will read once its servers are back,
// or what any router will once the draining ones have gone. Like a successor, a new segment owes nothing to a zone that is down.
func (j judge) checkStoppedPartitions(t *table) (op int, _ error) {
	moves := func(s *slot) bool { return s.exists && s.givesUp() && s.sameContent() }
	loaded := func(s *slot) []placement.ServerID { return copies.Of(new(j.outcome(s))).Loaded() }
	before, after := j.before.Forgoing(j.forgone...).Restarted(), j.after.Restarted()
	return j.findSplit(t, moves, loaded, func(e copies.Edit) bool {
		return before.SplitsAllowed(after, t.settings, e) ||
			before.Staying().SplitsAllowed(after.Staying(), t.settings, e) || j.before.Staying().Splits(j.after.Staying(), e)
	})
}

// findSplit puts to splits each partition that has a suspect segment. online gives a segment's replicas after the change.
func (j judge) findSplit(t *table, suspect func(*slot) bool, online func(*slot) []placement.ServerID, splits func(copies.Edit) bool) (op int, _ error) {
	if t.dropped || j.change.fills() || !copies.NeedsWholePartitions(t.settings) {
		return 0, nil
	}
	edits, blamed := map[int32]*copies.Edit{}, map[int32]int{}
	edit := func(s *slot, partition int32) *copies.Edit {
		if edits[partition] == nil {
			edits[partition] = &copies.Edit{Table: t.base, Partition: partition}
		}
		if suspect(s) && partition != placement.NoPartition {
			blamed[partition] = max(blamed[partition], s.op)
		}
		return edits[partition]
	}
	for _, s := range t.slots {
		if s.existed {
			e := edit(s, s.before.Partition)
			e.Gone = append(e.Gone, s.before.ID)
		}
		if s.exists && !s.addedOffline() {
			e := edit(s, s.now.Partition)
			e.Put = append(e.Put, online(s))
		}
	}
	for _, partition := range slices.Sorted(maps.Keys(blamed)) {
		if splits(*edits[partition]) {
			return blamed[partition], fmt.Errorf("no usable server would have all of partition %d of table %q, which its policy needs", partition, t.name)
		}
	}
	return 0, nil
}
