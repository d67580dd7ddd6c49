package roster

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"testing"

	"github.com/tidemark/tidemark/placement"
)

var benchSegments = flag.Int("segments", 2_200_000, "segments in the benchmarks' placement")

const benchServers, benchTables = 600, 150

// fleet places every segment on three servers at random, which is the worst
// case for a scan: no two neighbours share their replicas.
var fleet = sync.OnceValue(func() *placement.Snapshot {
	random := rand.New(rand.NewPCG(1, 1))
	seal := func(s *placement.Snapshot, d *placement.Delta) *placement.Snapshot {
		next, err := s.Seal(d)
		if err != nil {
			panic(err)
		}
		return next
	}
	servers := new(placement.Delta)
	for id := range placement.ServerID(benchServers) {
		servers.Servers = append(servers.Servers, placement.Server{ID: id, Name: fmt.Sprint("server-", id), Alive: true})
	}
	snapshot := seal(placement.Empty(0), servers)
	for t := range benchTables {
		delta := placement.TableDelta{Name: fmt.Sprint("table-", t)}
		for i := range *benchSegments / benchTables {
			first := placement.ServerID(random.IntN(benchServers / 3))
			delta.Put = append(delta.Put, placement.Segment{
				// Tables grow side by side, so their ids interleave.
				ID: uint64(i*benchTables + t + 1), Name: fmt.Sprintf("%s__%d__%d", delta.Name, i%16, i/16),
				Start: int64(i), End: int64(i + 16), Partition: int32(i % 16),
				Online: []placement.ServerID{first, placement.ServerID(benchServers/3 + random.IntN(benchServers/3)), placement.ServerID(2*benchServers/3 + random.IntN(benchServers/3))},
			})
		}
		snapshot = seal(snapshot, &placement.Delta{Tables: []placement.TableDelta{delta}})
	}
	return snapshot
})

func heap() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc)
}

func BenchmarkReset(b *testing.B) {
	snapshot, r := fleet(), New(Config{})
	before := heap()
	for b.Loop() {
		r.Reset(snapshot)
	}
	b.ReportMetric(heap()-before, "bytes-kept")
	runtime.KeepAlive(r)
}

// BenchmarkAudit compares returning servers, each with one stray replica, with their listings.
func BenchmarkAudit(b *testing.B) {
	held := make([][]placement.SegmentID, benchServers)
	scan(fleet(), func(run *replicaRun) { held[run.server] = append(held[run.server], run.ids...) })
	for id := range held {
		held[id] = append(held[id], 0)
		slices.Sort(held[id])
	}
	for _, servers := range []int{1, benchServers / 3} {
		b.Run(fmt.Sprint("servers=", servers), func(b *testing.B) {
			for b.Loop() {
				audits := make([]*audit, servers)
				for id := range audits {
					audits[id] = &audit{kept: held[id], expected: len(held[id])}
				}
				if compare(fleet(), audits); len(audits[0].findings) > 0 || len(audits[0].unlisted) != 1 {
					b.Fatal("the audit is wrong")
				}
			}
		})
	}
}

// BenchmarkApplied is what a move costs every member, beyond applying it.
func BenchmarkApplied(b *testing.B) {
	before, r := fleet(), New(Config{})
	r.Reset(before)
	var moves []*placement.Delta
	for t := range before.Tables() {
		for seg := range t.All() {
			if seg.ID%101 == 0 {
				seg.Online = []placement.ServerID{(seg.Online[0] + 1) % (benchServers / 3), seg.Online[1], seg.Online[2]}
				moves = append(moves, &placement.Delta{Tables: []placement.TableDelta{{Name: t.Name(), Put: []placement.Segment{seg}}}})
			}
		}
	}
	for b.Loop() {
		r.Applied(Step{before, before, moves[rand.IntN(len(moves))]})
	}
}
