package ops

import (
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/store/refusal"
)

// checkSecondCommits refuses a replace that ends no growing segment, and begins one beside another of its partition.
// That is how a second writer's commit looks once the first has sealed the segment under its own name.
// Both successors would read the stream, so every later row would count twice.
func (d *Draft) checkSecondCommits() error {
	for i, o := range d.change.ops {
		replace, ok := o.(*replaceOp)
		if !ok || d.change.Force || len(replace.drop) == 0 {
			continue
		}
		t := d.byName[replace.table]
		if slices.ContainsFunc(replace.drop, func(name string) bool { return !t.slots[name].existed || t.slots[name].before.Growing }) {
			continue
		}
		for _, l := range replace.add {
			if !l.Growing || l.Was != nil { // A revert brings back what stood side by side before.
				continue
			}
			if other, found := t.keepsGrowing(l.Partition); found {
				return d.blame(i, refusal.NeedsForce, fmt.Errorf("segment %q is not growing, so another writer may have committed it already, "+
					"and %q would read the stream beside %q; set force if that is meant", replace.drop[0], l.Name, other))
			}
		}
	}
	return nil
}

// keepsGrowing returns a growing segment of a partition that outlasts the change.
func (t *table) keepsGrowing(partition int32) (name string, found bool) {
	if t.dropped || !t.base.HasGrowing() {
		return "", false
	}
	for g := range t.base.Select(openEnded) {
		if s := t.slots[g.Name]; g.Growing && g.Partition == partition && (s == nil || s.exists && s.now.Growing) {
			return g.Name, true
		}
	}
	return "", false
}
