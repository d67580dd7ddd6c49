package main

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

// snapshot is one immutable version of a table, in some design.
type snapshot interface {
	// apply makes the next version and its digest.
	apply(*change) snapshot
	// plan's result lasts until the next plan.
	plan(plan.Query) []plan.Assignment
}

type design struct {
	name string
	// build makes a follower, or with named set, a sequencer. A follower is told
	// the keys that a change removes. A sequencer looks them up by name.
	build func(w *workload, named bool) snapshot
	// linear is set if a change, or the first read after it, costs in proportion
	// to the table. Such designs get fewer changes.
	linear bool
}

var designs = []design{
	{"tidemark", newProduct, false},
	{"btree-4", btreeOf(4), false},
	{"btree-32", btreeOf(32), false},
	{"array", newArray, true},
	{"trie", newTrie, true},
	{"blob", newBlob, true},
}

// variants are other ways to choose or order, measured on planning alone.
var variants = []design{
	{"array+cover", newCoverArray, true},
	{"time-order", newTimeOrder, true},
	{"memo", newMemo, true},
}

// product is the placement and plan packages.
type product struct {
	*placement.Snapshot
	named bool
}

// productPlan is shared, since the measures use one goroutine.
var productPlan plan.Plan

func newProduct(w *workload, named bool) snapshot {
	s := reloaded(w.start)
	if named {
		s.Table(w.table).Lookup("")
	}
	return product{s, named}
}

func (p product) apply(c *change) snapshot {
	if p.named {
		return product{must(p.Seal(c.delta)), true}
	}
	return product{must(p.Apply(c.delta)), false}
}

func (p product) plan(q plan.Query) []plan.Assignment {
	check(new(plan.Planner).Plan(p.Snapshot, q, &productPlan))
	return productPlan.Assignments
}

func checkpoint(s *placement.Snapshot) []byte {
	var b bytes.Buffer
	must(s.WriteTo(&b))
	return b.Bytes()
}

func reloaded(s *placement.Snapshot) *placement.Snapshot {
	return must(placement.Read(bytes.NewReader(checkpoint(s)), nil))
}

// agree checks that s plans each query as the table says: every match once, on
// one of its replicas.
func agree(s snapshot, table *placement.Table, queries []plan.Query) error {
	type choice struct {
		id     placement.SegmentID
		server placement.ServerID
	}
	all := slices.SortedFunc(table.All(), func(a, b placement.Segment) int { return cmp.Compare(a.ID, b.ID) })
	for _, q := range queries {
		var got []choice
		for _, a := range s.plan(q) {
			for _, id := range a.IDs {
				got = append(got, choice{id, a.Server})
			}
		}
		slices.SortFunc(got, func(a, b choice) int { return cmp.Compare(a.id, b.id) })
		start, end := rangeOf(q)
		for i := range all {
			seg := &all[i]
			if seg.Start >= end || seg.End <= start || q.Partitions != nil && seg.Partition != placement.NoPartition && !slices.Contains(q.Partitions, seg.Partition) {
				continue
			}
			if len(got) == 0 || got[0].id != seg.ID || !slices.Contains(seg.Online, got[0].server) {
				return fmt.Errorf("%T plans %+v wrongly at %+v", s, q, *seg)
			}
			got = got[1:]
		}
		if len(got) > 0 {
			return fmt.Errorf("%T plans %d segments too many for %+v", s, len(got), q)
		}
	}
	return nil
}

func rangeOf(q plan.Query) (start, end int64) {
	if q.Start == 0 && q.End == 0 {
		return placement.NoStart, placement.NoEnd
	}
	return q.Start, q.End
}
