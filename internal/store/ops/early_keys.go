package ops

import (
	"fmt"
	"math/big"
	"slices"
	"sync"

	"github.com/tidemark/tidemark/internal/store/refusal"
	"github.com/tidemark/tidemark/partition"
	"github.com/tidemark/tidemark/placement"
)

// A producer may send keys before its table has a scheme. The store keeps no key, so it records
// which of the usual schemes those keys have refuted, and holds the table's first check to that.

const (
	// maxEarlyKeys bounds those that one change has tried, in each table.
	maxEarlyKeys = 32
	// usualCounts is the largest count of a usual scheme.
	usualCounts = 1024
)

// usualFunctions are in the order of the record's bits, so a new one must come last.
var usualFunctions = []string{"murmur2", "crc32", "murmur3", "fnv", "modulo", "hashcode", "bytearray"}

var usualSchemes = sync.OnceValue(func() (schemes partition.Schemes) {
	for _, name := range usualFunctions {
		function, _ := partition.Parse(name) // Each is known.
		for count := range int32(usualCounts) {
			schemes = append(schemes, partition.Scheme{Function: function, Count: count + 1})
		}
	}
	return schemes
})

// factRefuted is the key of a number with a bit for each usual scheme.
func factRefuted(table string) string { return "refuted-schemes/" + table }

// checkEarlyKeys keeps that record, and refuses a check of a scheme that it refutes.
func (d *Draft) checkEarlyKeys(head *placement.Snapshot) error {
	for _, t := range d.tables {
		checked := t.settings[partition.SettingChecked] != ""
		if len(t.earlyKeys) == 0 && !t.dropped && !checked {
			continue
		}
		fact, refuted := placement.Fact{Key: factRefuted(t.name)}, new(big.Int)
		if !t.dropped {
			refuted.SetBytes([]byte(head.Fact(fact.Key)))
		}
		if !checked {
			t.refuteSchemes(refuted)
			fact.Value = string(refuted.Bytes())
		} else if err := t.checkUnrefuted(refuted); err != nil && !d.change.Force {
			return d.blame(t.op, refusal.NeedsForce, err)
		}
		if fact.Value != head.Fact(fact.Key) {
			d.records = append(d.records, fact)
		}
	}
	return nil
}

// collectStagedKeys takes the keys of a part that fills a stage. Its switch has no lines, so none can be tried then.
func (d *Draft) collectStagedKeys() {
	for _, o := range d.change.ops {
		for _, l := range linesOf(o) {
			if t := d.byName[l.Table]; l.Key != "" && l.Partition != placement.NoPartition && len(t.earlyKeys) < maxEarlyKeys {
				t.earlyKeys = append(t.earlyKeys, l)
			}
		}
	}
}

// stagedRefutations adds those keys to the record of each table that has no scheme. The import holds them to any other's.
func (d *Draft) stagedRefutations(head *placement.Snapshot) (facts []placement.Fact) {
	for _, t := range d.tables {
		layout, _ := partition.ParseLayout(head.Table(t.name).Settings()) // They were checked when they were set.
		if len(t.earlyKeys) == 0 || layout.Places() {
			continue
		}
		key := factRefuted(t.name)
		refuted := new(big.Int).SetBytes([]byte(head.Fact(key)))
		t.refuteSchemes(refuted)
		if value := string(refuted.Bytes()); value != head.Fact(key) {
			facts = append(facts, placement.Fact{Key: key, Value: value})
		}
	}
	return facts
}

func (t *table) refuteSchemes(refuted *big.Int) {
	for i, scheme := range usualSchemes() {
		disagrees := func(l *Line) bool {
			number, err := scheme.Function.Of(l.Key, scheme.Count)
			return err != nil || number != l.Partition
		}
		if refuted.Bit(i) == 0 && slices.ContainsFunc(t.earlyKeys, disagrees) {
			refuted.SetBit(refuted, i, 1)
		}
	}
}

// checkUnrefuted passes a table with former schemes, since the record cannot show which keys followed which.
func (t *table) checkUnrefuted(refuted *big.Int) error {
	if refuted.Sign() == 0 {
		return nil
	}
	layout, _ := partition.ParseLayout(t.settings) // The draft has checked them.
	if i := slices.Index(usualSchemes(), layout.Scheme); i < 0 || refuted.Bit(i) == 0 || len(layout.Former) > 0 {
		return nil
	}
	if string(refuted.Bytes()) == allRefuted() {
		return fmt.Errorf("the keys that table %q has had fit no usual scheme, or a restore has lost the record of them, so queries by keys may skip a segment: "+
			"name the producer's earlier scheme in %s, or set force if every segment follows %v", t.name, partition.SettingFormer, layout.Scheme)
	}
	return fmt.Errorf("table %q has had a segment whose key %v puts in another partition, so queries by keys would skip it: "+
		"name the producer's earlier scheme in %s, or set force if no such segment is left", t.name, layout.Scheme, partition.SettingFormer)
}
