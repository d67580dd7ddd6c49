package sql

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/sql/kafka/kafkatest"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestATopicsRecordsCountOnceAndAreSealedThroughAnUpgradeFromTheLastRelease(t *testing.T) {
	t.Parallel()
	old, current := clustertest.SQLRelease(t, clustertest.LastRelease), clustertest.SQLBinary(t)
	in := &ingested{t: t, topic: kafkatest.Start(t, 2), partitions: 2, sealed: t.TempDir()}
	in.cluster = clustertest.Start(t, cluster.Options{SQL: true, Binary: old, Stores: 1, Routers: 1, Servers: 2, ServerFlags: []string{"--kafka", in.topic.Brokers()}})
	in.produce("")
	killOld := in.ingest()
	in.expect("SELECT count(*)::VARCHAR FROM clicks", "1")
	ctx, cancel := context.WithCancel(t.Context())
	var traffic sync.WaitGroup
	stopTraffic := func() { cancel(); traffic.Wait() }
	defer stopTraffic()
	traffic.Go(func() {
		for backoff.Sleep(ctx, 20*time.Millisecond) {
			in.produce("")
		}
	})
	in.await(true)

	t.Log("the last release's servers, and then its ingest, go on from what this build has sealed")
	killOld()
	in.program = current
	killNew := in.ingest()
	in.await(true)
	killNew()
	in.program = old
	killOld = in.ingest()
	in.await(true)

	in.program = current
	in.ingest()
	for _, role := range []cluster.Role{cluster.Store, cluster.Router, cluster.Server} {
		for _, n := range in.cluster.Nodes(role) {
			testkit.Check(n.Terminate(t.Context()))
			n.Configure(func(o *cluster.NodeOptions) { o.Binary = current })
			testkit.Check(n.Start())
			testkit.Check(n.WaitReady(t.Context()))
			in.await(true)
		}
	}
	killOld()
	clustertest.FinishUpgrade(t, in.cluster)
	in.await(true)
	stopTraffic()
	clustertest.Eventually(t, clustertest.Patience, func() error { return in.checkSealed(len(in.acknowledged)) })
	in.await(false)
}
