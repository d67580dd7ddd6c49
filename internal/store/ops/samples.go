package ops

import (
	"fmt"
	"math"

	"github.com/go-faster/jx"

	"github.com/tidemark/tidemark/internal/store/refusal"
	"github.com/tidemark/tidemark/internal/strictjson"
	"github.com/tidemark/tidemark/partition"
	"github.com/tidemark/tidemark/placement"
)

// Routers prune by keys only under the schemes in a table's partition_checked. The store adds a scheme
// when a table op brings evidence for it. Imports and reverts carry the setting, and a writer can only remove it.

// MaxSamples is the most sample keys in one change.
const MaxSamples = 100_000

// evidence is what a table op says of how the table's producer partitions rows.
type evidence struct {
	samples  partition.Samples
	fromRows bool // Partitions are worked out from each segment's rows, by the table's own function.
}

func (p *Parser) samples() (partition.Samples, error) {
	if err := strictjson.Want(&p.dec, jx.Object); err != nil {
		return nil, err
	}
	samples := partition.Samples{}
	return samples, p.dec.Obj(func(_ *jx.Decoder, key string) error {
		if _, twice := samples[key]; twice {
			return cause{fmt.Errorf("key %.100q is given twice", key)}
		}
		p.sampled++
		if p.sampled > MaxSamples {
			return cause{fmt.Errorf("over the limit of %d keys in a change", MaxSamples)}
		}
		n, err := p.integer(0, math.MaxInt32)
		if err == nil {
			err = checkText([]byte(key))
		}
		if err != nil {
			return cause{fmt.Errorf("key %.100q: %w", key, plain(err))}
		}
		samples[key] = int32(n)
		return nil
	})
}

// checkStatesChecked refuses a writer's own partition_checked, as when one table's settings are copied to another.
func (o *tableOp) checkStatesChecked(d *Draft, t *table) error {
	if stated := o.settings[partition.SettingChecked]; stated != "" && stated != t.settings[partition.SettingChecked] && !d.change.OfJob {
		return fmt.Errorf(`only the store sets %s: leave it out, and give "samples" from the producer`, partition.SettingChecked)
	}
	return nil
}

// weigh adds the scheme that the evidence bears out to a table's checked ones.
func (e evidence) weigh(t *table) error {
	if e.samples == nil && !e.fromRows {
		return nil
	}
	layout, err := partition.ParseLayout(t.settings)
	if err != nil {
		return err
	}
	if !layout.Places() {
		return fmt.Errorf("table %q has no %s and %s to check", t.name, partition.SettingFunction, partition.SettingCount)
	}
	scheme := layout.Scheme
	if e.samples != nil {
		if scheme, err = layout.Agreeing(e.samples); err != nil {
			return fmt.Errorf("the samples do not bear out the partitioning of table %q: %w", t.name, err)
		}
	}
	t.setChecked(append(layout.Checked(), scheme))
	return nil
}

func (t *table) setChecked(checked partition.Schemes) {
	t.settings = merged(t.settings, map[string]string{partition.SettingChecked: checked.String()})
}

// settleChecked forgets the check of a scheme that no segment follows. Were it set again, it might be for another producer.
func (t *table) settleChecked(layout partition.Layout) error {
	if t.settings[partition.SettingChecked] != "" && !layout.Places() { // Any key passes now, so none could refute it.
		t.setChecked(nil)
	}
	if text := t.settings[partition.SettingChecked]; text != "" && text != layout.Checked().String() {
		t.setChecked(layout.Checked())
	}
	if len(t.settings[partition.SettingChecked]) > placement.MaxNameBytes {
		return fmt.Errorf("the checked partition schemes of table %q would take over %d bytes", t.name, placement.MaxNameBytes)
	}
	return nil
}

// checkKeys refuses a line whose key a query would look for in another partition. There is a layout for each of the draft's tables.
func (d *Draft) checkKeys(layouts []partition.Layout) error {
	for i, o := range d.change.ops {
		for _, l := range linesOf(o) {
			if l.Key == "" {
				continue
			}
			t := d.byName[l.Table]
			if err := l.CheckKey(layouts[t.index]); err != nil {
				return d.blame(i, refusal.Invalid, err)
			}
			if !layouts[t.index].Places() && l.Partition != placement.NoPartition && len(t.earlyKeys) < maxEarlyKeys {
				t.earlyKeys = append(t.earlyKeys, l)
			}
		}
	}
	return nil
}

// CheckKey says why the line's key, if it has one, does not belong in its partition.
func (l *Line) CheckKey(layout partition.Layout) error {
	if l.Key == "" || l.Partition == placement.NoPartition {
		return nil
	}
	if err := layout.CheckKey(l.Key, l.Partition); err != nil {
		return fmt.Errorf("segment %q: %w; give table %q the producer's %s and %s", l.Name, err, l.Table, partition.SettingFunction, partition.SettingCount)
	}
	return nil
}
