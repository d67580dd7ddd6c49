package main

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/workload/gen"
	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
	"github.com/tidemark/tidemark/scatter"
)

// fleet is a generated placement that never changes, as a scatter.Source.
type fleet struct {
	*gen.Fleet
	snapshot    *placement.Snapshot
	withJoiners []string // nil unless servers are to join
}

// newFleet builds a fleet in which a share of the segments have had one replica moved.
func newFleet(spec gen.Spec, aged float64) (*fleet, error) {
	generated, err := gen.New(spec)
	if err != nil {
		return nil, err
	}
	delta, ids := &placement.Delta{}, map[string]placement.ServerID{}
	for i, name := range generated.Servers() {
		ids[name] = placement.ServerID(i)
		delta.Servers = append(delta.Servers, placement.Server{ID: ids[name], Name: name, Alive: true})
	}
	snapshot, err := placement.Empty(0).Seal(delta)
	if err != nil {
		return nil, err
	}
	// Each table is packed as soon as it is whole, or 20 million segments would take 10 GB.
	sizes, ranks := map[string]int{}, map[string]uint64{}
	for name, size := range generated.Tables() {
		sizes[name], ranks[name] = size, uint64(len(ranks))
	}
	tables, next := map[string][]placement.Segment{}, placement.SegmentID(0)
	for s := range generated.Segments() {
		next++
		segment := placement.Segment{
			ID: next, Name: s.Name, Rows: s.Rows, Partition: valueOr(s.Partition, placement.NoPartition),
			Start: valueOr(s.Start, placement.NoStart), End: valueOr(s.End, placement.NoEnd),
		}
		for _, name := range s.Replicas {
			segment.Online = append(segment.Online, ids[name])
		}
		if tables[s.Table] = append(tables[s.Table], segment); len(tables[s.Table]) < sizes[s.Table] {
			continue
		}
		age(tables[s.Table], aged, rand.New(rand.NewPCG(spec.Seed, ranks[s.Table])))
		if snapshot, err = snapshot.Seal(&placement.Delta{Tables: []placement.TableDelta{{Name: s.Table, Put: tables[s.Table]}}}); err != nil {
			return nil, err
		}
		delete(tables, s.Table)
	}
	return &fleet{Fleet: generated, snapshot: snapshot}, nil
}

func age(segments []placement.Segment, share float64, random *rand.Rand) {
	for i := range segments {
		online, other := segments[i].Online, segments[random.IntN(len(segments))].Online
		if to := other[random.IntN(len(other))]; random.Float64() < share && !slices.Contains(online, to) {
			online[random.IntN(len(online))] = to
		}
		slices.Sort(online)
	}
}

func valueOr[T any](p *T, otherwise T) T {
	if p == nil {
		return otherwise
	}
	return *p
}

func planQuery(q client.Query) plan.Query {
	return plan.Query{Table: q.Table, Start: valueOr(q.Start, placement.NoStart), End: valueOr(q.End, placement.NoEnd), Partitions: q.Partitions}
}

// hottest returns the table that gets the most queries.
func (f *fleet) hottest() string {
	for name := range f.Tables() {
		return name
	}
	return ""
}

func (f *fleet) Current() scatter.View                                 { return f }
func (f *fleet) AtWithin(int, uint64, ...string) (scatter.View, error) { return f, nil }
func (*fleet) Held() time.Duration                                     { return 0 }
func (f *fleet) Snapshot() *placement.Snapshot                         { return f.snapshot }
func (f *fleet) Version() (uint64, bool)                               { return f.snapshot.Version(), true }
func (*fleet) Age() time.Duration                                      { return 0 }
func (*fleet) Stale() bool                                             { return false }
