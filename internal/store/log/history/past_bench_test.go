package history_test

import (
	"encoding/json"
	"runtime"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/workload/gen"
	"github.com/tidemark/tidemark/internal/store/log/history"
	"github.com/tidemark/tidemark/internal/store/ops"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

func liveMB() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc) / 1e6
}

// BenchmarkReachingBackAnHour compares undo records with the alternative, which
// is to keep old snapshots and replay from one. Run it with -benchtime 1x.
func BenchmarkReachingBackAnHour(b *testing.B) {
	fleet, h, nextID := testkit.Must(gen.New(gen.Reference(1))), newHistory(), uint64(1)
	apply := func(list []client.Op) {
		change := testkit.Must(ops.Parse(testkit.Must(json.Marshal(client.Change{Ops: list, Force: true}))))
		_, head := h.Head()
		commit(b, h, history.Meta{}, testkit.Must(testkit.Must(change.Evaluate(head, nextID)).Delta(nil)))
		nextID += uint64(change.Lines)
	}
	var batch []client.Op
	for _, name := range fleet.Servers() {
		batch = append(batch, client.Op{Op: client.OpServer, Server: name, State: client.Up})
	}
	for s := range fleet.Segments() {
		if len(batch) == 50_000 {
			apply(batch)
			batch = nil
		}
		batch = append(batch, client.Op{Op: client.OpAdd, Segment: s})
	}
	apply(batch)
	h.Trim(0, 0)

	_, oldest := h.Head()
	version, digest := oldest.Version(), oldest.Digest()
	var eachMinute []*placement.Snapshot
	for change := range fleet.Changes(fleet.Segments(), gen.Churn{Seed: 1, Rate: 60, Duration: time.Hour}) {
		if _, head := h.Head(); (head.Version()-version)%3600 == 0 {
			eachMinute = append(eachMinute, head)
		}
		apply(change.Ops)
	}
	entries, _ := h.All()
	undo := 0
	for _, e := range entries {
		undo += len(testkit.Must(history.DecodeMeta(e.Meta)).Undo)
	}
	withAll := liveMB()
	runtime.KeepAlive(eachMinute)
	withOldest := liveMB()
	began := time.Now()
	for _, e := range entries {
		oldest = testkit.Must(oldest.Apply(testkit.Must(placement.DecodeDelta(e.Delta))))
	}
	b.ReportMetric(time.Since(began).Seconds(), "replay-hour-s")
	withNone := liveMB()
	began = time.Now()
	if testkit.Must(snapshotAt(h, version)).Digest() != digest {
		b.Fatal("undoing gave another snapshot")
	}
	b.ReportMetric(time.Since(began).Seconds(), "undo-hour-s")
	began = time.Now()
	testkit.Must(snapshotAt(h, h.Extent().Head-3600))
	b.ReportMetric(time.Since(began).Seconds(), "undo-minute-s")
	b.ReportMetric(withAll-withNone, "snapshot-a-minute-MB")
	b.ReportMetric(withOldest-withNone, "oldest-snapshot-MB")
	b.ReportMetric(float64(undo)/1e6, "undo-records-MB")
	b.ReportMetric(float64(h.Extent().Bytes)/1e6, "deltas-MB")
	b.ReportMetric(float64(len(entries)), "versions")
	reportWaysBack(b, h)
	b.ReportMetric(0, "ns/op")
}
