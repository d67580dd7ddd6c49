package main

import (
	"bytes"
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
	"sync/atomic"

	"github.com/go-faster/jx"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster"
)

// tidemark is a cluster that `up` runs.
type tidemark struct {
	cluster.Manifest
	name, dir string
	// unscanned counts the answers over HTTP that DuckDB gave.
	unscanned atomic.Int64
}

func startTidemark(build, program string, cores []int, flags ...string) *tidemark {
	dir := folder(program)
	t := &tidemark{name: "Tidemark", dir: filepath.Join(dir, "cluster")}
	if len(*builds) > 1 {
		t.name += " " + filepath.Base(build)
	}
	for _, flag := range *nodeFlags {
		flags = append(flags, "--node-flag="+flag)
	}
	spawn(dir, cores, append([]string{filepath.Join(build, program), "up", "--dir", t.dir}, flags...)...)
	until(func() (err error) {
		t.Manifest, err = cluster.ReadManifest(t.dir)
		return err
	})
	return t
}

// noPartials returns the flags with which servers cache no results, as no peer may. An earlier build needs none.
func noPartials(build string) []string {
	help := must(exec.Command(filepath.Join(build, "tidemark-sql"), "server", "--help").Output())
	if !bytes.Contains(help, []byte("--no-partials")) {
		return nil
	}
	return []string{"--node-flag=server=--no-partials"}
}

// startPinnedSQL serves a lake on six cores, with default settings but for [noPartials].
func startPinnedSQL(build, lake, timeColumn string) *tidemark {
	flags := append(noPartials(build), "--data", lake, "--time", timeColumn, "--cpus", "router="+commas(routerCores()))
	for i := range shards {
		flags = append(flags, "--cpus", fmt.Sprintf("server:%d=%s", i, commas(serverCore(i))))
	}
	return startTidemark(build, "tidemark-sql", loadCores(), flags...)
}

// startSingleSQL is the like of [startSingleSearch]: one server and the gateway share the six cores.
func startSingleSQL(build, lake, timeColumn string) *tidemark {
	six := commas(systemCores())
	t := startTidemark(build, "tidemark-sql", loadCores(), append(noPartials(build),
		"--data", lake, "--time", timeColumn, "--servers", "1", "--cpus", "router="+six, "--cpus", "server="+six, "--node-env", fmt.Sprint("server=GOMAXPROCS=", len(systemCores())))...)
	t.name += ", one server"
	return t
}

// balance has a query use every server, as the peers' do. By default it uses as few as it can, which is two.
func (t *tidemark) balance() {
	t.name += ", policy=balanced"
	must(t.store().Apply(context.Background(), client.Change{Ops: []client.Op{
		{Op: client.OpTable, Segment: client.Segment{Table: "events"}, Settings: map[string]string{"policy": "balanced"}},
	}}))
}

func (t *tidemark) store() *client.Store {
	return &client.Store{URLs: cluster.URLs(t.Stores), Identity: t.Identity}
}

func (t *tidemark) roles() roles {
	r := roles{}
	for role, nodes := range map[string][]cluster.NodeInfo{"store": t.Stores, "router": t.Routers, "servers": t.Servers} {
		for _, node := range nodes {
			r[role] = append(r[role], node.PID)
		}
	}
	return r
}

func (t *tidemark) overHTTP(questions func(n int) question) system {
	read := func(reply []byte) (rows, error) {
		if !bytes.Contains(reply, []byte(`"scanned":true`)) {
			t.unscanned.Add(1)
		}
		return rowsIn("rows")(reply)
	}
	return system{t.name + ", HTTP", t.roles(), func(n int) (func() error, error) {
		q := questions(n)
		var body jx.Encoder
		body.Obj(func(e *jx.Encoder) { e.Field("sql", func(e *jx.Encoder) { e.Str(q.sql) }) })
		return askHTTP(t.Gateways[n%len(t.Gateways)].URL+"/v1/sql", body.Bytes(), read, q.check)
	}}
}

func (t *tidemark) overPostgres(questions func(n int) question) system {
	var clients []postgresClient
	for _, gateway := range t.Gateways {
		clients = append(clients, connect(gateway.Postgres))
	}
	name := t.name + ", Postgres"
	if questions(0).values != nil {
		name += ", prepared"
	}
	return system{name, t.roles(), func(n int) (func() error, error) { return clients[n%len(clients)].ask(questions(n)) }}
}
