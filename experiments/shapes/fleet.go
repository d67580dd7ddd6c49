package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/prometheus/procfs"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/jsonl"
	"github.com/tidemark/tidemark/internal/testkit"
)

// Table tN has segmentsEach on each of N servers, with one replica. Table big has three replicas, on 600.
const segmentsEach, bigSegments = 25, 400_000

// A fleet is one build's cluster.
type fleet struct {
	*cluster.Cluster
	name, dir, profiles string
	router              *cluster.Node
}

func serverName(i int) string { return fmt.Sprintf("server-%03d", i) }

// placement has the tables that some shapes need.
func placement(shapes []shape) (segments []client.Segment) {
	put := func(table string, i, partitions int, servers ...int) {
		hour := 1790000000000 + int64(i/partitions)*3_600_000
		s := client.Segment{Table: table, Name: fmt.Sprintf("%s__%d__%d__20270105T1200Z", table, i%partitions, i/partitions), Start: &hour, End: new(hour + 3_600_000), Rows: 1000}
		for _, server := range servers {
			s.Replicas = append(s.Replicas, serverName(server))
		}
		segments = append(segments, s)
	}
	placed := map[int]bool{}
	for _, s := range shapes {
		for i := 0; i < s.servers*segmentsEach && !placed[s.servers]; i++ {
			put(fmt.Sprint("t", s.servers), i, s.servers, i%s.servers)
		}
		placed[s.servers] = true
	}
	for i := 0; i < bigSegments && placed[600]; i++ {
		first := (i%32*7 + i/32) % 200
		put("big", i, 32, first, first+200, first+400)
	}
	for i := 0; i < hugeSegments && placed[hugeServers]; i++ {
		put("huge", i, 32, i%hugeServers)
	}
	return segments
}

func start(build, stubs string, shapes []shape) *fleet {
	dir := testkit.Must(os.MkdirTemp("", "shapes-"))
	file := filepath.Join(dir, "placement.jsonl")
	testkit.Check(jsonl.WriteFile(file, slices.Values(placement(shapes))))
	router := cluster.NodeOptions{CPUs: *core}
	if *core == "" {
		router.Env = []string{"GOMAXPROCS=1"}
	}
	c := testkit.Must(cluster.Start(context.Background(), cluster.Options{
		Dir: filepath.Join(dir, "cluster"), Binary: testkit.Must(filepath.Abs(build)), Stores: 1, Routers: 1, Placement: file,
		Nodes: map[string]cluster.NodeOptions{"router": router, "server": {Binary: testkit.Must(filepath.Abs(stubs))}},
	}))
	return &fleet{Cluster: c, name: filepath.Base(build), dir: dir, router: c.Nodes(cluster.Router)[0]}
}

func (f *fleet) stop() {
	f.Kill()
	testkit.Check(os.RemoveAll(f.dir))
}

// cpu is the time that the router's threads have run, which is finer than the process's own count.
func (f *fleet) cpu() (total time.Duration) {
	for _, thread := range testkit.Must(procfs.AllThreads(f.router.PID())) {
		if stat, err := thread.Schedstat(); err == nil { // A thread may have ended.
			total += time.Duration(stat.RunningNanoseconds)
		}
	}
	return total
}

func (f *fleet) resetPeak() {
	testkit.Check(os.WriteFile(fmt.Sprintf("/proc/%d/clear_refs", f.router.PID()), []byte("5"), 0))
}

// peak is the most bytes that the router has had resident since resetPeak.
func (f *fleet) peak() uint64 {
	return testkit.Must(testkit.Must(procfs.NewProc(f.router.PID())).NewStatus()).VmHWM
}

// profile saves the router's CPU profile for the coming span.
func (f *fleet) profile(name string, span time.Duration) {
	reply := testkit.Must(f.HTTP().Get(fmt.Sprintf("%s/debug/pprof/profile?seconds=%.0f", f.router.URL, span.Seconds())))
	defer reply.Body.Close()
	testkit.Check(os.WriteFile(filepath.Join(f.profiles, name+".pprof"), testkit.Must(io.ReadAll(reply.Body)), 0o600))
}
