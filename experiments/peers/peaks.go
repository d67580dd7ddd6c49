package main

// This file has the two comparisons of peak rates.

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster"
)

// compareDashboard sets Tidemark's SQL against each peer.
func compareDashboard() {
	v := makeViews()
	panels, lake := v.panels(), v.lake()
	plain := func(n int) question { return panels(n).question() }
	var systems []system
	if *openSearch != "" {
		for _, search := range []*searchCluster{startOpenSearch(v), startSingleSearch(v)} {
			systems = append(systems, search.system(panels))
			warm(systems[len(systems)-1:], *warmup)
			search.pin()
		}
	}
	if *clickHouse != "" {
		systems = append(systems, startClickHouse(v).system(plain))
	}
	if *chDB != "" {
		systems = append(systems, startChDB(lake, len(systemCores())).system(plain))
	}
	for _, build := range *builds {
		t := startPinnedSQL(build, lake, "events=time")
		systems = append(systems, t.overPostgres(func(n int) question { return panels(n).prepared() }), t.overHTTP(plain))
	}
	comparePeaks(systems)
}

// compareFronts sets Tidemark's router against OpenSearch's own, on the same four data nodes.
func compareFronts() {
	if *openSearch == "" {
		exit(errors.New("front needs --opensearch"))
	}
	v := makeViews()
	panels, search := v.panels(), startOpenSearch(v)
	systems := []system{search.system(panels)}
	for _, build := range *builds {
		for _, f := range fronts() {
			systems = append(systems, f.start(build, search, panels))
		}
	}
	warm(systems[:2], *warmup)
	search.pin()
	comparePeaks(systems)
}

// A front is a way to put Tidemark before the data nodes. Each keeps within the six cores that OpenSearch has.
type front struct {
	name    string
	sidecar bool
	cores   func(server int) []int
}

func besideRouter(int) []int { return routerCores() }

func fronts() []front {
	if *pooled {
		return []front{{"dataserver", false, serverCore}, {"sidecars", true, serverCore}}
	}
	return []front{
		{"dataserver on the router's cores", false, besideRouter},
		{"sidecars on the servers' cores", true, serverCore},
		{"sidecars on the router's cores", true, besideRouter},
	}
}

func (f front) start(build string, search *searchCluster, panels func(int) *panel) system {
	t := startTidemark(build, "tidemark", loadCores(), "--routers", "1", "--servers", "0", "--cpus", "router="+commas(routerCores()))
	r, self, stores := t.roles(), must(os.Executable()), strings.Join(cluster.URLs(t.Stores), ",")
	r["servers"] = search.serverPIDs()
	for i, node := range search.servers {
		dir, address := folder("front"), loopback(freePort())
		adapter := []string{"env", "GOMAXPROCS=1", self, "embedded", node.name, node.url, dir + "/data", t.Identity, stores}
		if f.sidecar {
			adapter = []string{"env", "GOMAXPROCS=1", self, "adapter", node.name, node.url, address}
			r["sidecars"] = append(r["sidecars"], spawn(dir, f.cores(i), filepath.Join(build, "tidemark"), "server",
				"--engine", "http://"+address, "--name", node.name, "--dir", dir+"/data", "--identity", t.Identity, "--stores", stores))
		}
		r["adapters"] = append(r["adapters"], spawn(dir, f.cores(i), adapter...))
	}
	var change client.Change
	for s, holders := range search.holders {
		change.Ops = append(change.Ops, client.Op{Op: client.OpAdd, Segment: client.Segment{Table: "events", Name: fmt.Sprint(s), Content: "1", Replicas: holders}})
	}
	until(func() error { // The servers may not have joined yet.
		_, err := t.store().Apply(context.Background(), change)
		return err
	})
	read := rowsIn("result")
	return system{t.name + ", " + f.name, r, func(n int) (func() error, error) {
		p := panels(n)
		body := fmt.Appendf(nil, `{"table":"events","start":%d,"end":%d,"payload":%s,"merge":{"by":["page"],"sum":["views","total"],"order":["-views","page"],"limit":10}}`,
			p.start, p.end, p.search(viewPages))
		return askHTTP(t.Routers[0].URL+"/v1/query", body, read, p.check)
	}}
}

// warm loads the systems in turn, for about a time in all.
func warm(systems []system, length time.Duration) {
	log.Print("warming up")
	for end := time.Now().Add(length); time.Now().Before(end); {
		for _, s := range systems {
			closedLoop(s, 32, time.Second)
		}
	}
}

// keepOffSystems confines the load to its own cores.
func keepOffSystems() {
	pin(os.Getpid(), loadCores())
	runtime.GOMAXPROCS(len(loadCores()) + 1) // One sleeps until the next query is due.
}

// peakLimit is the p99 beyond which a system is not keeping up.
const peakLimit = 150 * time.Millisecond

// comparePeaks finds each system's peak, and then times each at half the peak of the first.
func comparePeaks(systems []system) {
	keepOffSystems()
	warm(systems, time.Second)
	for run := range *runs {
		fmt.Printf("\nRun %d of seed %d, at a load average of %.0f\n", run+1, *seed, loadAverage())
		var first, firstBusy float64
		for i, s := range systems {
			busy := closedLoop(s, 64, *span)
			peak, atPeak := highestRate(s, busy.rate(), peakLimit)
			if i == 0 {
				first, firstBusy = peak, busy.rate()
			}
			fmt.Println(s.name)
			fmt.Printf("  64 clients  %6.0f/s %5.2fx  %v\n", busy.rate(), busy.rate()/firstBusy, busy)
			fmt.Printf("  open, peak  %6.0f/s %5.2fx  %v\n", peak, peak/first, atPeak)
			if first > 0 && peak > first/2 {
				fmt.Printf("  open        %6.0f/s %5.2fx  %v\n", first/2, 0.5, openLoop(s, first/2, *span))
			}
		}
	}
	holdIfAsked(systems[len(systems)-1])
}
