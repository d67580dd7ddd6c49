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

// exchange is what a replace does in one partition.
type exchange struct {
	growth      int    // Growing segments begun, less those ended.
	dropsSealed string // One such segment.
	addsSealed  bool
}

func (d *Draft) checkSecondCommit(o *replaceOp) error {
	t := d.byName[o.table]
	exchanges, ended := map[int32]exchange{}, map[string]bool{}
	for _, name := range o.drop {
		s := t.slots[name]
		e := exchanges[s.before.Partition]
		if s.before.Growing {
			e.growth--
			ended[name] = true
		} else if s.existed {
			e.dropsSealed = name
		}
		exchanges[s.before.Partition] = e
	}
	for _, l := range o.add {
		e := exchanges[l.Partition]
		if l.Growing {
			e.growth++
		} else {
			e.addsSealed = true
		}
		exchanges[l.Partition] = e
	}
	for _, l := range o.add {
		if !l.Growing || l.Was != nil { // A revert brings back what stood side by side before.
			continue
		}
		e := exchanges[l.Partition]
		if ended[l.Name] && e.addsSealed && d.change.IfVersion == nil {
			return fmt.Errorf("the successor of growing segment %q has its name, so a second commit could not be told from the next one; "+
				"give it a new name, or set if_version", l.Name)
		}
		if e.growth <= 0 || e.dropsSealed == "" {
			continue
		}
		if other, found := t.keepsGrowing(l.Partition); found {
			return fmt.Errorf("segment %q is not growing, so another writer may have committed it already, "+
				"and %q would read the stream beside %q; if that is meant, add it by an op of its own", e.dropsSealed, l.Name, other)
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
