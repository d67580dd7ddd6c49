package proxy_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

func TestARollingRestartFailsNoQueryBehindTheExamples(t *testing.T) {
	for _, way := range ways {
		if !way.example {
			continue
		}
		t.Run(way.name, func(t *testing.T) {
			t.Parallel()
			c := start(t, true)
			for _, router := range c.Nodes(cluster.Router) {
				router.Configure(func(o *cluster.NodeOptions) { o.Flags = append(o.Flags, "--drain-delay=3s") })
				clustertest.Must(t, router.Terminate(t.Context()))
				clustertest.Must(t, router.Start())
				clustertest.Must(t, router.WaitReady(t.Context()))
			}
			proxy := client.Router{URL: way.open(t, c)}
			asking, stop := context.WithCancel(t.Context())
			var clients sync.WaitGroup
			var answered atomic.Int64
			for range 8 {
				clients.Go(func() {
					for ; asking.Err() == nil; time.Sleep(20 * time.Millisecond) {
						if _, err := proxy.Query(t.Context(), client.Query{Table: "events", TimeoutMS: 60_000}); err != nil {
							t.Error(err)
							return
						}
						answered.Add(1)
					}
				})
			}
			defer clients.Wait()
			defer stop()
			for turn := range 4 {
				router := c.Nodes(cluster.Router)[turn%2]
				clustertest.Must(t, router.Terminate(t.Context()))
				clustertest.Must(t, router.Start())
				clustertest.Must(t, router.WaitReady(t.Context()))
			}
			if answered.Load() == 0 {
				t.Error("no query was answered")
			}
		})
	}
}
