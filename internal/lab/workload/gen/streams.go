package gen

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/stub/stream"
	"github.com/tidemark/tidemark/internal/lab/workload/trace"
)

// Under Spec.Growing the fleet has so many streams, dealt among its tables' partitions. Each has
// one growing segment, on its partition's servers, which every query of that partition reads.

const (
	// commitEvery is how long a stream goes between commits, though the fleet has at least one a second.
	commitEvery = 10 * time.Minute
	// readEvery spaces the queries that ask servers which rows they read.
	readEvery trace.Millis = 50
	// Sealed segments of streams have this range, beyond the reference mix's, so that commits leave that as it is.
	sealedStart, sealedEnd = Now + hour, Now + 2*hour
	// faultLag is max_lag under random faults, so that a stall of some seconds passes it.
	faultLag = "3s"
)

// home returns the table and partition of a stream.
func (f *Fleet) home(id int64) (*table, int) {
	for partition := int(id); ; {
		for i := range f.tables {
			if partition < f.tables[i].partitions {
				return &f.tables[i], partition
			}
			partition -= f.tables[i].partitions
		}
	}
}

func (f *Fleet) streamSegment(span stream.Span) client.Segment {
	t, partition := f.home(span.Stream)
	h := mix(t.seed, uint64(span.Stream), 'g')
	s := t.build(h, partition, 0, sealedStart, sealedEnd)
	s.Name, s.Rows = span.Name(), span.To-span.From
	if span.To == 0 {
		s.Growing, s.Start, s.End, s.Rows = true, nil, nil, 0
		s.Replicas = t.place(h, partition) // With no start it is in no band.
	}
	return s
}

// withCommits adds changes that each seal a growing segment and add its successor.
func (f *Fleet) withCommits(others iter.Seq[trace.Change], placement iter.Seq[client.Segment], churn Churn) iter.Seq[trace.Change] {
	from := map[int64]int64{}
	for s := range placement {
		if span, ok := stream.Parse(s.Name); ok && s.Growing {
			from[span.Stream] = span.From
		}
	}
	changes, ids := slices.Collect(others), slices.Sorted(maps.Keys(from))
	r := source(f.Spec.Seed, churn.Seed, 'g')
	gap := trace.ToMillis(min(time.Second, commitEvery/time.Duration(max(1, len(ids)))))
	for at := gap; at < trace.ToMillis(churn.Duration) && len(ids) > 0; at += gap {
		id := ids[r.IntN(len(ids))]
		old, cut := stream.Span{Stream: id, From: from[id]}, from[id]+1+r.Int64N(hour)
		add := []client.Segment{f.streamSegment(stream.Span{Stream: id, From: old.From, To: cut}), f.streamSegment(stream.Span{Stream: id, From: cut})}
		op := client.Op{Op: client.OpReplace, Segment: client.Segment{Table: add[0].Table}, Drop: []string{old.Name()}, Add: add}
		add[0].Table, add[1].Table, from[id] = "", "", cut
		changes = append(changes, trace.Change{At: at, Change: client.Change{Ops: []client.Op{op}}})
	}
	slices.SortStableFunc(changes, func(a, b trace.Change) int { return cmp.Compare(a.At, b.At) })
	return slices.Values(changes)
}

// withReadings adds queries for all the rows of some streams.
func (f *Fleet) withReadings(seed uint64, queries iter.Seq2[trace.Query, error]) iter.Seq2[trace.Query, error] {
	return func(yield func(trace.Query, error) bool) {
		r := source(f.Spec.Seed, seed, 'G')
		next := readEvery
		for q, err := range queries {
			for ; next <= q.At; next += readEvery {
				t, partition := f.home(r.Int64N(int64(f.Spec.Growing)))
				reading := client.Query{Table: t.name, Start: new(sealedStart), Payload: []byte(stream.Payload), AllowPartial: r.IntN(4) == 0}
				if r.IntN(2) == 0 {
					reading.Partitions = []int32{int32(partition)}
				}
				if !yield(trace.Query{At: next, Query: reading}, nil) {
					return
				}
			}
			if !yield(q, err) {
				return
			}
		}
	}
}

// withStalls adds a stall for every six faults, on stubs that hold growing segments. They are
// drawn apart, so that a seed's other faults are the same with streams as without.
func (f *Fleet) withStalls(faults []trace.Fault, h Havoc) []trace.Fault {
	r := source(h.Seed, 'S')
	room, want := trace.ToMillis(h.Duration)-2000, len(faults)+1+h.Count/6
	for try := 0; len(faults) < want && room > 0 && try < 1000*want; try++ {
		replicas := f.streamSegment(stream.Span{Stream: r.Int64N(int64(f.Spec.Growing))}).Replicas
		server := slices.Index(f.servers, replicas[r.IntN(len(replicas))])
		// One in four is too short to take a replica offline.
		length := min(room, []trace.Millis{1500, 6000, 12_000, 15_000}[r.IntN(4)])
		stall := trace.Fault{Kind: trace.Stall, Target: trace.NodeTarget(trace.Server, server), For: length, At: 1000 + trace.Millis(r.IntN(int(room-length)+1))}
		if server >= h.Engines && !slices.ContainsFunc(faults, func(other trace.Fault) bool { return conflict(stall, other) }) {
			faults = append(faults, stall)
		}
	}
	slices.SortStableFunc(faults, func(a, b trace.Fault) int { return cmp.Compare(a.At, b.At) })
	return faults
}
