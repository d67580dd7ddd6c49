package engine

import (
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/sidecar/enginetest"
)

// BenchmarkCrowd has 200 clients send one query to a router, together or over 200 ms. Behind a sidecar,
// the engine takes 60 ms for each, four at a time. "changing" commits about 60 changes a second
// meanwhile, and "distinct" gives each client its own payload, so that nothing is shared.
func BenchmarkCrowd(b *testing.B) {
	const clients = 200
	c := clustertest.Start(b, clustertest.Options{Routers: 1})
	e := enginetest.StartAt(b, server(0), addSidecar(b, c))
	var runs atomic.Int64
	workers := make(chan struct{}, 4)
	e.BeforeReply(func(path string) {
		if path == "/query" {
			runs.Add(1)
			workers <- struct{}{}
			time.Sleep(60 * time.Millisecond)
			<-workers
		}
	})
	clustertest.Settle(b, c)
	for _, name := range []string{"sealed", "growing", "changing", "distinct"} {
		version := clustertest.Apply(b, c, client.Op{Op: client.OpAdd, Segment: client.Segment{Table: name, Name: "a", Growing: name == "growing", Replicas: []string{server(0)}}})
		clustertest.Must(b, c.WaitVersion(b.Context(), version))
		for _, spread := range []time.Duration{0, 200 * time.Millisecond} {
			b.Run(fmt.Sprint(name, "/", spread), func(b *testing.B) {
				router := client.Router{URL: c.Node("router:0").URL, HTTP: &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: clients}}}
				defer router.HTTP.CloseIdleConnections()
				var work []int64
				var waits []time.Duration
				var missed atomic.Int64
				for b.Loop() {
					before, round := runs.Load(), make([]time.Duration, clients)
					var crowd sync.WaitGroup
					for i := range clients {
						crowd.Go(func() {
							time.Sleep(spread * time.Duration(i) / clients)
							q, began := client.Query{Table: name, Client: fmt.Sprint(i), Payload: []byte("0")}, time.Now()
							if name == "distinct" {
								q.Payload = []byte(q.Client)
							}
							if a, err := router.Query(b.Context(), q); err != nil || a.Status != client.Complete || len(a.Results) != 1 {
								missed.Add(1)
							}
							round[i] = time.Since(began)
						})
					}
					for i := 0; name == "changing" && i < 12; i++ {
						clustertest.Apply(b, c, client.Op{Op: client.OpTable, Segment: client.Segment{Table: "sealed"}, Settings: map[string]string{"quota_qps": fmt.Sprint(1000 + i)}})
						time.Sleep(14 * time.Millisecond)
					}
					crowd.Wait()
					work, waits = append(work, runs.Load()-before), append(waits, round...)
				}
				if missed.Load() > 0 {
					b.Errorf("%d queries got no complete answer", missed.Load())
				}
				slices.Sort(work)
				slices.Sort(waits)
				b.ReportMetric(float64(work[len(work)/2]), "runs")
				b.ReportMetric(float64(slices.Max(work)), "most-runs")
				b.ReportMetric(float64(waits[len(waits)/2].Milliseconds()), "ms-p50")
				b.ReportMetric(float64(slices.Max(waits).Milliseconds()), "ms-max")
			})
		}
	}
}
