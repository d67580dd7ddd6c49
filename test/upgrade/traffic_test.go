package upgrade

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

const table, segments, servers = "t", 300, 6

// segment is slot i's data after so many refreshes, each of which adds a row.
func segment(i, refreshes int) client.Segment {
	name := fmt.Sprintf("s%d-%d", i, refreshes)
	return client.Segment{
		Table: table, Name: name, Rows: int64(1 + refreshes), Content: name,
		Replicas: []string{fmt.Sprintf("server-%03d", i%servers), fmt.Sprintf("server-%03d", (i+1)%servers)},
	}
}

// probe is a query, and the test of its answers. Those are tested once all changes have their versions.
type probe struct {
	query   client.Query
	isRight func(client.Answer) bool
}

// answered is a router's answer to a probe.
type answered struct {
	probe
	client.Answer
}

// startTraffic runs a writer, and a client of each router. The function that it returns
// ends them, and checks each answer against the changes up to its version.
func startTraffic(t *testing.T, c *cluster.Cluster, probes []probe) (finish func()) {
	running, stop := context.WithCancel(t.Context())
	var all sync.WaitGroup
	t.Cleanup(func() { stop(); all.Wait() })

	var versions []uint64
	all.Go(func() { versions = write(running, t, c) })
	probes = append(probes, probe{client.Query{Table: table}, func(a client.Answer) bool {
		applied, _ := slices.BinarySearch(versions, *a.Version+1)
		return a.Segments == segments && a.Rows == int64(segments+applied)
	}})
	answers := make([][]answered, len(c.Nodes(cluster.Router)))
	for i, router := range c.Nodes(cluster.Router) {
		all.Go(func() { answers[i] = ask(running, t, c.HTTP(), router, probes) })
	}
	return func() {
		stop()
		all.Wait()
		for i, given := range answers {
			t.Logf("router %d gave %d answers, under %d changes", i, len(given), len(versions))
			if len(given) == 0 || len(versions) == 0 {
				t.Error("there was no traffic")
			}
			var last uint64
			for _, a := range given {
				if *a.Version < last || a.Stale || !a.isRight(a.Answer) {
					t.Fatalf("after version %d, router %d answered %+v in version %d with %+v", last, i, a.query, *a.Version, a.Answer)
				}
				last = *a.Version
			}
		}
	}
}

// write refreshes the segments in turn, and returns the versions. The client sends each again until it has a final reply.
func write(running context.Context, t *testing.T, c *cluster.Cluster) (versions []uint64) {
	var longest time.Duration
	for n := 0; running.Err() == nil; n++ {
		old, fresh := segment(n%segments, n/segments), segment(n%segments, n/segments+1)
		fresh.Table = ""
		ctx, cancel := context.WithTimeout(t.Context(), clustertest.Patience)
		began := time.Now()
		version, err := c.Store().Apply(ctx, client.Change{Ops: []client.Op{
			{Op: client.OpReplace, Segment: client.Segment{Table: table}, Drop: []string{old.Name}, Add: []client.Segment{fresh}},
		}})
		cancel()
		if err != nil {
			t.Errorf("change %d: %v", n, err)
			break
		}
		versions, longest = append(versions, version), max(longest, time.Since(began))
		time.Sleep(20 * time.Millisecond)
	}
	t.Logf("the slowest change took %v", longest)
	return versions
}

// ask queries a router whenever it is ready, as a load balancer would.
func ask(running context.Context, t *testing.T, web *http.Client, node *cluster.Node, probes []probe) (answers []answered) {
	router := client.Router{URL: node.URL, HTTP: web}
	for ; running.Err() == nil; time.Sleep(10 * time.Millisecond) {
		for _, p := range probes {
			if !isReady(running, web, node) {
				break
			}
			if a, err := router.Query(t.Context(), p.query); err != nil {
				t.Errorf("%s, of table %s: %v", node.Name, p.query.Table, err)
			} else {
				answers = append(answers, answered{p, a})
			}
		}
	}
	return answers
}

func isReady(ctx context.Context, web *http.Client, node *cluster.Node) bool {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, node.URL+"/readyz", nil)
	if err != nil {
		return false
	}
	resp, err := web.Do(req)
	if err != nil {
		return false
	}
	defer resp.Body.Close()
	return resp.StatusCode == http.StatusOK
}
