package engine

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/sidecar/enginetest"
)

func stall(e *enginetest.Engine) {
	at := time.Now()
	e.SetProgress(func() time.Time { return at })
}

func growingOn(name string, servers ...int) client.Segment {
	s := client.Segment{Table: "t", Name: name, Growing: true}
	for _, i := range servers {
		s.Replicas = append(s.Replicas, server(i))
	}
	return s
}

func setMaxLag(lag string) client.Op {
	return client.Op{Op: client.OpTable, Segment: client.Segment{Table: "t"}, Settings: map[string]string{"max_lag": lag}}
}

// awaitLagging waits until a segment's replicas are online, but for those on these servers, which are said to be behind.
func awaitLagging(t *testing.T, c *cluster.Cluster, name string, servers ...int) {
	t.Helper()
	clustertest.Eventually(t, clustertest.Patience, func() error {
		found, err := c.Store().Locate(t.Context(), "t", name, nil)
		if err != nil {
			return err
		}
		for _, r := range found.Replicas {
			lags := slices.ContainsFunc(servers, func(i int) bool { return server(i) == r.Server.Name })
			if (r.State == client.Offline) != lags || strings.Contains(r.Problem, "behind") != lags {
				return fmt.Errorf("the replicas are %+v", found.Replicas)
			}
		}
		return nil
	})
}

func TestAGrowingReplicaTakesNoQueriesWhileItIsBehind(t *testing.T) {
	c, engines := startSidecars(t, 1, 2, "1s")
	clustertest.Apply(t, c, client.Op{Op: client.OpAdd, Segment: growingOn("a", 0, 1)}, setMaxLag("2s"))
	awaitLagging(t, c, "a")

	t.Log("a consumer stalls")
	stall(engines[1])
	awaitLagging(t, c, "a", 1)
	clustertest.Settle(t, c)
	before := len(engines[1].Queries())
	for range 50 {
		expectResult(t, c, `{"table":"t","merge":{"by":["segment"],"sum":["n"]}}`, `[{"segment":"a","n":1}]`)
	}
	if asked := len(engines[1].Queries()) - before; asked > 0 {
		t.Errorf("the replica that is behind was asked %d times", asked)
	}

	t.Log("its sidecar and the sequencer restart, and it catches up")
	leader, err := c.Leader(t.Context())
	clustertest.Must(t, err)
	for _, node := range []*cluster.Node{c.Node("server:1"), leader} {
		node.Kill()
		clustertest.Must(t, node.Start())
	}
	clustertest.Settle(t, c)
	awaitLagging(t, c, "a", 1)
	engines[1].SetProgress(time.Now)
	awaitLagging(t, c, "a")

	t.Log("the other engine is wiped, and starts from nothing")
	engines[0].SetProgress(func() time.Time { return time.UnixMilli(1) })
	engines[0].Wipe()
	awaitHeld(t, engines[0], "a")
	awaitLagging(t, c, "a", 0)
	engines[0].SetProgress(time.Now)
	awaitLagging(t, c, "a")
}

func TestAGrowingReplicaStandsInOnlyOnceItIsAsFarAlong(t *testing.T) {
	segment := client.Segment{Table: "t", Name: "a"}
	for name, op := range map[string]client.Op{
		"move":     {Op: client.OpMove, Segment: segment, From: server(0), To: server(2)},
		"replicas": {Op: client.OpReplicas, Segment: client.Segment{Table: "t", Name: "a", Replicas: []string{server(1)}}},
		"replace":  {Op: client.OpReplace, Segment: client.Segment{Table: "t"}, Drop: []string{"a"}, Add: []client.Segment{{Name: "b", Growing: true, Replicas: []string{server(1)}}}},
		"drain":    {Op: client.OpDrain, Server: server(0)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, engines := startSidecars(t, 0, 3, "1s")
			clustertest.Apply(t, c, client.Op{Op: client.OpAdd, Segment: growingOn("a", 0, 1)})
			for _, e := range engines[1:] {
				e.SetProgress(func() time.Time { return time.Now().Add(-10 * time.Minute) })
			}
			awaitLagging(t, c, "a", 1)
			clustertest.Apply(t, c, setMaxLag("1h"))
			awaitLagging(t, c, "a")

			// The client would try again, for as long as it is let.
			body, err := json.Marshal(client.Change{Ops: []client.Op{op}})
			clustertest.Must(t, err)
			status, reply, err := post(t.Context(), c.Node("store:0").URL+"/v1/changes", string(body))
			if err != nil || status != http.StatusServiceUnavailable || !strings.Contains(reply, "behind the replica that it would stand in for") {
				t.Fatalf("the change got %d %s, %v", status, reply, err)
			}
			for _, e := range engines[1:] {
				e.SetProgress(time.Now)
			}
			clustertest.Apply(t, c, op)
		})
	}
}

// BenchmarkGrowing has 10,000 growing segments on each of three sidecars, and stalls one engine. Run it with -benchtime 1x.
func BenchmarkGrowing(b *testing.B) {
	c, engines := startSidecars(b, 0, 3, "30s")
	const segments = 10_000
	awaitOffline := func(want int) (seconds float64) {
		began := time.Now()
		clustertest.Eventually(b, clustertest.Patience, func() error {
			view, err := c.Store().Cluster(b.Context())
			if err != nil {
				return err
			}
			for i, s := range view.Servers {
				if offline := want * (i / 2); s.Offline != offline || s.Replicas != segments-offline {
					return fmt.Errorf("%+v", s)
				}
			}
			return nil
		})
		return time.Since(began).Seconds()
	}
	var ops []client.Op
	for i := range segments {
		ops = append(ops, client.Op{Op: client.OpAdd, Segment: growingOn(fmt.Sprint(i), 0, 1, 2)})
	}
	began := time.Now()
	for some := range slices.Chunk(ops, 1000) {
		clustertest.Apply(b, c, some...)
	}
	awaitOffline(0)
	added := time.Since(began)
	first := clustertest.Apply(b, c, setMaxLag("10s"))
	for b.Loop() {
		stall(engines[2])
		b.ReportMetric(awaitOffline(segments), "s-to-offline")
		engines[2].SetProgress(time.Now)
		b.ReportMetric(awaitOffline(0), "s-to-online")
	}
	b.ReportMetric(added.Seconds(), "s-to-add")
	b.ReportMetric(float64(clustertest.Apply(b, c, setMaxLag("9s"))-first-1), "versions")
}
