package main

import (
	"context"
	"fmt"
	"net"
	"net/http/httptest"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/lab/engine"
)

// coresTaken counts those that engines have been pinned to.
var coresTaken atomic.Int64

// pinned has the process ids of a case's engines.
type pinned []int

// had returns their time on cores so far. On a busy host, that is less than all of those cores' time.
func (p pinned) had() (sum time.Duration) {
	const userField, tick = 13, 10 * time.Millisecond
	for _, pid := range p {
		stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
		if err != nil {
			continue // It has ended, and its queries are refused.
		}
		for _, field := range strings.Fields(string(stat))[userField : userField+2] {
			ticks, _ := strconv.Atoi(field)
			sum += time.Duration(ticks) * tick
		}
	}
	return sum
}

// startEngine returns the URL of an engine that runs until ctx ends.
func (p *pinned) startEngine(ctx context.Context, kind, disk, name string) (string, error) {
	switch kind {
	case "computes":
		return p.start(ctx, disk, name, os.Args[0], serveCommand)
	case "sqlite":
		return p.start(ctx, disk, name, "python3", "../examples/sqlite/engine.py")
	}
	slice, known := map[string]time.Duration{"queues": time.Hour, "shares": time.Duration(unitMS()) * time.Millisecond}[kind]
	if !known {
		return "", fmt.Errorf("there is no engine of kind %q", kind)
	}
	handler, err := engine.Handler(disk, name)
	if err != nil {
		return "", err
	}
	e := httptest.NewServer(slowEngine{handler, timers{make(chan struct{}, *slots), slice}.work})
	context.AfterFunc(ctx, e.Close)
	return e.URL, nil
}

// start runs a command that takes a folder, a port and a name, on cores of its own.
func (p *pinned) start(ctx context.Context, disk, name string, command ...string) (string, error) {
	end := *firstCore + int(coresTaken.Add(int64(*slots)))
	if end > runtime.NumCPU() {
		return "", fmt.Errorf("the cases need more than %d cores: run fewer at once", runtime.NumCPU())
	}
	free, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	free.Close()
	args := append([]string{"-c", fmt.Sprintf("%d-%d", end-*slots, end-1)}, command...)
	cmd := exec.CommandContext(ctx, "taskset", append(args, disk, strconv.Itoa(free.Addr().(*net.TCPAddr).Port), name)...)
	if err := cmd.Start(); err != nil {
		return "", err
	}
	*p = append(*p, cmd.Process.Pid)
	processes.Go(func() { _ = cmd.Wait() }) // It ends by being killed.
	return "http://" + free.Addr().String(), nil
}

// writeSegment makes the file that SQLite engines load.
func writeSegment(ctx context.Context, path string) error {
	const rows = "CREATE TABLE events AS WITH RECURSIVE n(time) AS (SELECT 1 UNION ALL SELECT time+1 FROM n LIMIT 1000) SELECT time FROM n"
	return exec.CommandContext(ctx, "python3", "-c", "import sqlite3, sys; sqlite3.connect(sys.argv[1]).execute(sys.argv[2])", path, rows).Run()
}

// payload asks for about so many milliseconds of work. No two are alike, or routers would share their runs.
func payload(kind string, ms int, unique uint32) []byte {
	if kind == "sqlite" {
		return fmt.Appendf(nil, `{"where":"time < %d","sum":{"n":"length(hex(zeroblob(time + %d)))"}}`, unique, 300*ms)
	}
	return fmt.Appendf(nil, `{"ms":%d,"n":%d}`, ms, unique)
}
