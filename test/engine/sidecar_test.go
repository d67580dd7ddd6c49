package engine

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/check"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/sidecar/enginetest"
)

// addSidecar starts the cluster's next server as a sidecar, and returns where its engine must listen.
func addSidecar(t testing.TB, c *cluster.Cluster) (address string) {
	address, err := c.SparePort()
	clustertest.Must(t, err)
	node, err := c.Add(cluster.Server, server(len(c.Nodes(cluster.Server))))
	clustertest.Must(t, err)
	node.Configure(func(o *cluster.NodeOptions) { o.Flags = append(o.Flags, "--engine=http://"+address) })
	clustertest.Must(t, node.Start())
	return address
}

func server(i int) string { return fmt.Sprintf("server-%03d", i) }

func startSidecars(t testing.TB, routers, servers int, grace string) (c *cluster.Cluster, engines []*enginetest.Engine) {
	c = clustertest.Start(t, clustertest.Options{Routers: routers, StoreFlags: []string{"--grace=" + grace}})
	for i := range servers {
		engines = append(engines, enginetest.StartAt(t, server(i), addSidecar(t, c)))
	}
	clustertest.Settle(t, c)
	return c, engines
}

func post(ctx context.Context, url, body string) (status int, reply string, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, strings.NewReader(body))
	if err != nil {
		return 0, "", err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0, "", err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	return response.StatusCode, string(text), err
}

// expectResult waits for a complete answer, and ends the test unless the first has this result.
func expectResult(t *testing.T, c *cluster.Cluster, query, want string) {
	t.Helper()
	clustertest.Eventually(t, clustertest.Patience, func() error {
		_, reply, err := post(t.Context(), c.Node("router:0").URL+"/v1/query", query)
		var answer struct {
			Status client.Outcome
			Result json.RawMessage
		}
		if err != nil || json.Unmarshal([]byte(reply), &answer) != nil || answer.Status != client.Complete {
			return fmt.Errorf("%s: %s %w", query, reply, err)
		}
		if string(answer.Result) != want {
			t.Fatalf("%s gave %s, want the result %s", query, reply, want)
		}
		return nil
	})
}

func awaitState(t *testing.T, c *cluster.Cluster, name string, want client.State) {
	t.Helper()
	clustertest.Eventually(t, clustertest.Patience, func() error {
		servers, err := c.Store().Servers(t.Context(), nil)
		if err != nil {
			return err
		}
		defer servers.Close()
		for s, err := range servers.All() {
			if err != nil {
				return err
			}
			if s.Name == name && s.State == want {
				return nil
			}
		}
		return fmt.Errorf("%s is not %s", name, want)
	})
}

func awaitHeld(t *testing.T, e *enginetest.Engine, want ...string) {
	t.Helper()
	clustertest.Eventually(t, clustertest.Patience, func() error {
		if got := slices.Sorted(maps.Values(e.Held())); !slices.Equal(got, want) {
			return fmt.Errorf("the engine has %v, want %v", got, want)
		}
		return nil
	})
}

func TestASidecarFollowsItsEngine(t *testing.T) {
	c, engines := startSidecars(t, 1, 1, "1s")
	e, node := engines[0], c.Node("server:0")
	add := func(name string) client.Op {
		return client.Op{Op: client.OpAdd, Segment: client.Segment{Table: "t", Name: name, Replicas: []string{node.Name}}}
	}
	version := clustertest.Apply(t, c, add("a"), add("b"))
	query := fmt.Sprintf(`{"table":"t","min_version":%d,"merge":{"by":["segment"],"sum":["n"]}}`, version)
	const both = `[{"segment":"a","n":1},{"segment":"b","n":1}]`
	expectResult(t, c, query, both)

	t.Log("the engine loses its segments, and no query shows it")
	e.Wipe()
	awaitHeld(t, e, "a", "b")

	t.Log("the engine loses its segments under queries")
	e.Wipe()
	expectResult(t, c, query, both)

	t.Log("the engine stops, and returns empty")
	e.Stop()
	awaitState(t, c, node.Name, client.Down)
	if status, err := node.Status(t.Context()); err != nil || status.Ready || !strings.Contains(status.Reason, "engine") {
		t.Errorf("the sidecar's status is %+v, %v", status, err)
	}
	e.Wipe()
	e.Restart(t)
	expectResult(t, c, query, both)

	t.Log("the engine hangs")
	hung := make(chan struct{})
	e.BeforeReply(func(string) { <-hung })
	awaitState(t, c, node.Name, client.Down)
	close(hung)
	expectResult(t, c, query, both)

	t.Log("the sidecar restarts, and loads nothing again")
	e.FailLoads(true)
	node.Kill()
	clustertest.Must(t, node.Start())
	expectResult(t, c, query, both)
	e.FailLoads(false)

	t.Log("the sidecar loses its folder, and loads nothing again")
	e.FailLoads(true)
	node.Kill()
	clustertest.Must(t, node.Wipe())
	clustertest.Must(t, node.Start())
	expectResult(t, c, query, both)

	t.Log("a segment is dropped")
	_, err := c.Store().Apply(t.Context(), client.Change{Force: true, Ops: []client.Op{{Op: client.OpDrop, Segment: client.Segment{Table: "t", Name: "a"}}}})
	clustertest.Must(t, err)
	awaitHeld(t, e, "b")
}

func TestSidecarsKeepThePromisesUnderFaults(t *testing.T) {
	c, engines := startSidecars(t, 2, 4, "11s")
	var ops []client.Op
	for _, table := range []string{"views", "clicks"} {
		for i := range 4 * settled {
			start := epoch + int64(i/2)*minute
			ops = append(ops, client.Op{Op: client.OpAdd, Segment: client.Segment{
				Table: table, Name: fmt.Sprint("s", i), Start: &start, End: new(start + minute), Partition: new(int32(i % 4)), Rows: int64(100 + i),
				Replicas: []string{server(i % 4), server((i + 1) % 4)},
			}})
		}
	}
	clustertest.Apply(t, c, ops...)
	clustertest.Settle(t, c)

	// The engines have faults of their own, beside those of their sidecars.
	running, stop := context.WithCancel(t.Context())
	var others sync.WaitGroup
	var faults []byte // For the checker, which wants a cause for each answer that is not complete.
	others.Go(func() {
		for i := 0; running.Err() == nil; i++ {
			e := engines[i%len(engines)]
			time.Sleep(2 * time.Second)
			began := time.Now()
			if i%3 > 0 {
				e.Stop()
				time.Sleep(time.Duration(i%3) * time.Second)
			}
			e.Wipe()
			if i%3 > 0 {
				e.Restart(t)
			}
			faults = fmt.Appendf(faults, `{"fault":"disturb","target":%q,"at_unix_ms":%d,"for_ms":%d}`+"\n",
				server(i%len(engines)), began.UnixMilli(), time.Since(began).Milliseconds())
		}
	})
	// The checker sees only the sidecars' sums, so the engines' own rows are checked here.
	merged := 0
	others.Go(func() {
		for ; running.Err() == nil; time.Sleep(20 * time.Millisecond) {
			_, reply, _ := post(running, c.Node("router:1").URL+"/v1/query", `{"table":"clicks","merge":{"by":["segment"],"sum":["n"]}}`)
			if strings.Contains(reply, `"status":"complete"`) {
				merged++
				if strings.Count(reply, `"n":`) != 4*settled || strings.Count(reply, `"n":1}`) != 4*settled {
					t.Errorf("a complete answer does not have each segment once: %s", reply)
					return
				}
			}
		}
	})
	dir, err := runFaults(t, c)
	stop()
	others.Wait()
	clustertest.Must(t, err)

	var receipts []json.RawMessage
	for i, e := range engines {
		for _, q := range e.Queries() {
			line, err := json.Marshal(map[string]any{"server": server(i), "version": q.Version, "table": q.Table, "segments": q.Segments})
			clustertest.Must(t, err)
			receipts = append(receipts, line)
		}
	}
	faultsFile := filepath.Join(t.TempDir(), "faults.jsonl")
	clustertest.Must(t, os.WriteFile(faultsFile, faults, 0o600))
	checkPromises(t, check.Options{OutsideFaults: faultsFile}, dir, receipts)
	if merged == 0 {
		t.Error("no merged answer was complete")
	}
}
