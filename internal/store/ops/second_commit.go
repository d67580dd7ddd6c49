package ops

import (
	"fmt"

	"github.com/tidemark/tidemark/internal/store/refusal"
)

// Two writers may commit one growing segment. The second is refused for dropping a name that
// is gone, unless the first has used that name again. Its rows would then count twice.

// checkSecondCommits refuses each replace that may be a second commit. Force does not waive that, since a commit may need it for a server that is down.
func (d *Draft) checkSecondCommits() error {
	for i, o := range d.change.ops {
		if replace, ok := o.(*replaceOp); ok && d.byName[replace.table].base.HasGrowing() {
			if err := d.checkSecondCommit(replace); err != nil {
				return d.blame(i, refusal.Invalid, err)
			}
		}
	}
	return nil
}

func (d *Draft) checkSecondCommit(o *replaceOp) error {
	t := d.byName[o.table]
	growth := map[int32]int{} // Growing segments begun, less those ended, by partition.
	ended := map[string]bool{}
	var droppedSealed string
	for _, name := range o.drop {
		if s := t.slots[name]; s.before.Growing {
			growth[s.before.Partition]--
			ended[name] = true
		} else if s.existed {
			droppedSealed = name
		}
	}
	var addsSealed bool
	for _, l := range o.add {
		if l.Growing {
			growth[l.Partition]++
		} else {
			addsSealed = true
		}
	}
	for _, l := range o.add {
		if !l.Growing || l.Was != nil { // A revert brings back what stood side by side before.
			continue
		}
		if ended[l.Name] && addsSealed && d.change.IfVersion == nil {
			return fmt.Errorf("the successor of growing segment %q has its name, so a second commit could not be told from the next one; "+
				"give it a new name, or set if_version", l.Name)
		}
		if growth[l.Partition] <= 0 || droppedSealed == "" {
			continue
		}
		if other, found := t.keepsGrowing(l.Partition); found {
			return fmt.Errorf("segment %q is not growing, so another writer may have committed it already, "+
				"and %q would read the stream beside %q; if that is meant, add it by an op of its own", droppedSealed, l.Name, other)
		}
	}
	return nil
}

// keepsGrowing returns a growing segment of a partition that outlasts the change.
func (t *table) keepsGrowing(partition int32) (name string, found bool) {
	if t.dropped {
		return "", false
	}
	for g := range t.base.Select(openEnded) {
		if s := t.slots[g.Name]; g.Growing && g.Partition == partition && (s == nil || s.exists && s.now.Growing) {
			return g.Name, true
		}
	}
	return "", false
}
