// Command admission measures what one table's load does to another's, on a router that is
// pinned to one core. Its results are in the journal: fair-admission.md,
// cost-of-refusing.md and ready-means-warm.md.
//
//	go build -o tidemark ./cmd/tidemark
//	go run -C experiments ./admission --binary "$PWD/tidemark" --core 3 flood retry slow unread routes merge checkpoints overload connections pool servers warm
package main

import (
	"bufio"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/build"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/run/scrape"
	"github.com/tidemark/tidemark/internal/lab/stub"
	"github.com/tidemark/tidemark/internal/protocol/feedwire"
	"github.com/tidemark/tidemark/internal/testkit"
)

var (
	binary  = flag.String("binary", "", "the build of tidemark to measure")
	core    = flag.String("core", "1", "the router's core")
	servers = flag.Int("servers", 60, "how many servers")
	span    = flag.Duration("span", 4*time.Second, "length of each stage")
)

var scenarios = map[string]func(){
	"flood": flood, "retry": retry, "slow": slow, "unread": unread, "routes": routes, "merge": merge,
	"checkpoints": checkpoints, "overload": overload, "connections": connections, "pool": pool, "servers": overloadServers, "warm": warm,
}

func main() {
	flag.Parse()
	for _, name := range flag.Args() {
		fmt.Println("==", name)
		scenarios[name]()
	}
}

// fleet is a running cluster, with steady traffic for a table of 8 segments.
type fleet struct {
	*cluster.Cluster
	small *clients
}

// start makes a table "heavy" of so many segments, on the first of the servers, and
// a table "small" on the last of them. Each segment has three replicas, chosen by chance.
func start(segments, first, last int) *fleet {
	dir := testkit.Must(os.MkdirTemp("", "admission-"))
	file := testkit.Must(os.Create(filepath.Join(dir, "placement.jsonl")))
	out := bufio.NewWriter(file)
	put := func(table string, n, from, among int) {
		for i := range n {
			s := client.Segment{Table: table, Name: fmt.Sprintf("%s_2027-01-01_%07d", table, i), Start: new(int64(i)), End: new(int64(i + 1)), Rows: 1}
			for _, server := range rand.Perm(among)[:3] {
				s.Replicas = append(s.Replicas, fmt.Sprintf("server-%03d", from+server))
			}
			testkit.Check(json.NewEncoder(out).Encode(s))
		}
	}
	put("heavy", segments, 0, first)
	put("small", 8, *servers-last, last)
	testkit.Check(out.Flush())
	testkit.Check(file.Close())
	c := testkit.Must(cluster.Start(context.Background(), cluster.Options{
		Dir: dir, Binary: *binary, Stores: 1, Routers: 1, Placement: file.Name(),
		Nodes: map[string]cluster.NodeOptions{"router": {CPUs: *core}},
	}))
	f := &fleet{c, connect(c, traffic{"/v1/query", `{"table":"small"}`, 50, 200})}
	f.small.run(time.Second)
	return f
}

func (f *fleet) stop() {
	f.Kill()
	testkit.Check(os.RemoveAll(f.Dir()))
}

// stage runs some traffic beside the small table's, and then that alone for a second.
func (f *fleet) stage(name string, t traffic) {
	heavy := connect(f.Cluster, t)
	defer heavy.close()
	small := make(chan *tally)
	go func() { small <- f.small.run(*span) }()
	before := f.cpu()
	got := heavy.run(*span)
	fmt.Printf("%-26s heavy %v; %.0f µs of CPU an answer\n", name, got, 1e6*(f.cpu()-before)/float64(max(len(got.answered), 1)))
	fmt.Printf("%-26s small %v; %s\n", "", <-small, f.peakMemory())
	fmt.Printf("%-26s after %v\n", "", f.small.run(time.Second))
}

func (f *fleet) cpu() float64 {
	seconds, _ := testkit.Must(scrape.Get(context.Background(), f.HTTP(), f.Node("router:0").URL)).Sum("process_cpu_seconds_total")
	return seconds
}

func (f *fleet) peakMemory() string {
	status := testkit.Must(os.ReadFile(fmt.Sprintf("/proc/%d/status", f.Node("router:0").PID())))
	return "peak " + string(regexp.MustCompile(`VmHWM:\s*(.*)`).FindSubmatch(status)[1])
}

func flood() {
	f := start(10_000, *servers, *servers)
	defer f.stop()
	const body = `{"table":"heavy"}`
	f.stage("peak: 16 clients", traffic{"/v1/query", body, 16, 0})
	f.stage("256 that retry at once", traffic{"/v1/query", body, 256, 0})
	f.stage("6,000/s over 2,000", traffic{"/v1/query", body, 2000, 6000})
	f.stage("15,000/s over 8,000", traffic{"/v1/query", body, 8000, 15_000})
}

func retry() {
	f := start(10_000, *servers, *servers)
	defer f.stop()
	const body = `{"table":"heavy","start":0,"end":40}`
	f.stage("peak: 64 clients", traffic{"/v1/query", body, 64, 0})
	f.stage("256 that retry at once", traffic{"/v1/query", body, 256, 0})
	f.stage("2,000 that retry at once", traffic{"/v1/query", body, 2000, 0})
}

func slow() {
	f := start(3, 3, 3)
	defer f.stop()
	for _, server := range f.Nodes(cluster.Server)[:3] {
		testkit.Check(testkit.Must(f.HTTP().Post(server.URL+stub.DelaysPath, "application/json", strings.NewReader(`{"reply_ms":2000}`))).Body.Close())
	}
	f.stage("2 s servers, 5,000/s", traffic{"/v1/query", `{"table":"heavy"}`, 12_000, 5000})
}

func unread() {
	f := start(400_000, *servers, *servers)
	defer f.stop()
	idle := connect(f.Cluster, traffic{"/v1/route", `{"table":"heavy"}`, 200, 0})
	defer idle.close()
	fmt.Println("before:", f.peakMemory())
	for _, c := range idle.open {
		testkit.Must(c.Write(idle.requests[0]))
	}
	f.stage("another client's routes", traffic{"/v1/route", `{"table":"heavy"}`, 4, 4})
	f.stage("and later", traffic{"/v1/route", `{"table":"heavy"}`, 4, 4})
}

func routes() {
	f := start(2_200_000, *servers, *servers)
	defer f.stop()
	fmt.Println("before:", f.peakMemory())
	f.stage("four whole-table routes", traffic{"/v1/route", `{"table":"heavy"}`, 4, 0})
}

func merge() {
	f := start(3, 3, 3)
	defer f.stop()
	f.stage("none", traffic{})
	f.stage("merges of 16 MB a reply", traffic{"/v1/query", `{"table":"heavy","timeout_ms":60000,"payload":{"buckets":400000},"merge":{"by":["bucket"],"sum":["rows"]}}`, 1, 0})
}

// checkpoints has thousands of clients ask a router for a checkpoint, and read nothing.
func checkpoints() {
	f := start(2_200_000, *servers, *servers)
	defer f.stop()
	fmt.Println("before:", f.peakMemory())
	stalled := connect(f.Cluster, traffic{conns: 4000})
	defer stalled.close()
	request := fmt.Sprintf("GET %s HTTP/1.1\r\nHost: localhost\r\n%s: %s\r\n%s: %d\r\n\r\n",
		feedwire.CheckpointPath, feedwire.IdentityHeader, f.Identity(), feedwire.FormatHeader, build.Format)
	for _, c := range stalled.open {
		testkit.Must(io.WriteString(c, request))
	}
	fmt.Printf("small %v; %s\n", f.small.run(*span), f.peakMemory())
	codes := map[int]int{}
	for _, c := range stalled.open {
		codes[testkit.Must(http.ReadResponse(c.in, nil)).StatusCode]++ //nolint:bodyclose // To close it would read it.
	}
	fmt.Println("replies by status:", codes)
}
