package ops

import (
	"fmt"
	"iter"
	"strconv"

	"github.com/tidemark/tidemark/internal/hybrid"
	"github.com/tidemark/tidemark/internal/store/refusal"
	"github.com/tidemark/tidemark/internal/store/upgrade"
	"github.com/tidemark/tidemark/internal/store/write/premise"
	"github.com/tidemark/tidemark/placement"
)

// BlindAdds has, by table, the times of the sealed segments that a change adds or puts, and that no rebuild would make it give up.
type BlindAdds map[string]hybrid.Times

// BlindAdds returns the draft's.
func (d *Draft) BlindAdds() BlindAdds {
	if d.change.IfVersion != nil {
		return nil
	}
	for range d.change.rebuilds(d.head) {
		return nil // It would give way to itself.
	}
	adds := BlindAdds{}
	for _, t := range d.tables {
		var spans hybrid.Spans
		for _, s := range t.slots {
			if _, replaces := d.change.ops[s.op].(*replaceOp); s.bringsSealed() && !replaces {
				spans = spans.With(&s.now)
			}
		}
		if len(spans) > 0 {
			adds[t.name] = spans.Times()
		}
	}
	return adds
}

// CheckRebuilds refuses a guarded rebuild of a time that other changes are about to add to.
func (c *Change) CheckRebuilds(tip *placement.Snapshot, others iter.Seq[BlindAdds]) error {
	for op, claim := range c.sourcedRebuilds(tip) {
		for adds := range others {
			if adds[claim.Table].Meet(&placement.Segment{Start: claim.Start, End: claim.End}) {
				return c.Blame(op, refusal.Changed, fmt.Errorf("another change is adding a segment to its time range of table %q; read the range again once that is listed", claim.Table))
			}
		}
	}
	return nil
}

// checkLateAdds refuses an unguarded new segment of a time that has been rebuilt. The rebuild may have read its
// file before that was listed. One that takes the place of other data is left to the checks of what it drops.
func (d *Draft) checkLateAdds(tip *placement.Snapshot) error {
	if d.change.IfVersion != nil || d.change.Lines == 0 || !upgrade.Has(tip, upgrade.Format6) {
		return nil
	}
	rebuilt, handedOver := make([]premise.Rebuilt, len(d.tables)), make([]hybrid.Times, len(d.tables))
	for i, t := range d.tables {
		if !t.dropped {
			rebuilt[i], handedOver[i] = premise.RebuiltIn(tip, t.name), d.handedOver(t.name)
		}
	}
	for i, o := range d.change.ops {
		if o, is := o.(*replaceOp); is && (len(o.drop) > 0 || o.unchangedSince != nil) {
			continue
		}
		for _, l := range linesOf(o) {
			t := d.byName[l.Table]
			version := rebuilt[t.index].Last(l.Start, l.End)
			if s := t.slots[l.Name]; version != 0 && !s.existed && s.bringsSealed() && !handedOver[t.index].Meet(&s.now) {
				return d.blame(i, refusal.Changed, fmt.Errorf("version %d rebuilt table %q at or around the time of segment %q, and may have read its rows already; "+
					"if no rebuild has, send this again with if_version %d; or, if no file that one may have read is still to be added, give the table the setting %s=%[1]d",
					version, l.Table, l.Name, tip.Version(), premise.SettingRebuildsSettled))
			}
		}
	}
	return nil
}

// checkSettled refuses a word on rebuilds that have yet to be made.
func (o *tableOp) checkSettled(head *placement.Snapshot) error {
	value := o.settings[premise.SettingRebuildsSettled]
	if value == "" {
		return nil
	}
	if version, err := strconv.ParseUint(value, 10, 64); err != nil || version > head.Version() {
		return fmt.Errorf("%s %q is not a version that the store has reached", premise.SettingRebuildsSettled, value)
	}
	return upgrade.Require(head, upgrade.Format6, "the setting "+premise.SettingRebuildsSettled)
}
