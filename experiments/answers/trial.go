package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/internal/lab/cluster"
)

const routers, servers = 3, 4

// grace is short, so that replicas are unloaded under exports and named versions.
const grace = 11 * time.Second

// patience bounds the start, and the recovery after the last fault.
const patience = 45 * time.Second

// trial is one cluster, with its files, readers and faults.
type trial struct {
	options
	dir string
	sql bool

	cluster  *cluster.Cluster
	manifest cluster.Manifest
	lake     lake
	tokens   []token
	sources  uint64 // of random numbers, so far
	record   record
}

func (t *trial) newRandom() *rand.Rand {
	t.sources++
	return rand.New(rand.NewPCG(t.seed, t.sources))
}

func (t *trial) run(ctx context.Context) error {
	t.lake = lake{dir: filepath.Join(t.dir, "lake"), random: t.newRandom(), now: files{}, bySum: map[string]*file{}}
	if err := t.lake.fill(); err != nil {
		return err
	}
	if err := t.start(ctx); err != nil {
		return err
	}
	defer t.cluster.Kill()
	if err := t.settle(ctx); err != nil {
		return err
	}
	err := t.storm(ctx)
	err = errors.Join(err, t.settle(ctx), errors.Join(t.cluster.Crashes()...))
	ctx, cancel := context.WithTimeout(ctx, grace)
	defer cancel()
	for _, server := range t.cluster.Nodes(cluster.Server) {
		err = errors.Join(err, t.record.readRequests(server))
	}
	return errors.Join(err, t.record.readLog(ctx, t.cluster.Store(), t.lake.bySum))
}

func (t *trial) command(ctx context.Context, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, filepath.Join(t.programs, "tidemark-sql"), args...)
	cmd.Env = append(os.Environ(), "TMPDIR="+t.dir) // A pass that is killed leaves a folder there.
	return cmd
}

func (t *trial) start(ctx context.Context) (err error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	opts := cluster.Options{
		Dir: filepath.Join(t.dir, "cluster"), SQL: t.sql, Routers: routers, Servers: servers, Balancer: true,
		Faults: true, Links: true, Fronts: true, ServerFronts: true,
		StoreFlags: []string{fmt.Sprint("--grace=", grace), fmt.Sprint("--version-lease=", grace)},
	}
	if t.sql {
		key := filepath.Join(t.dir, "key")
		opts.Binary, opts.RouterFlags = filepath.Join(t.programs, "tidemark-sql"), []string{"--token-keys=" + key + ".pub"}
		t.record.doors = []door{overHTTP, overPostgres}
		err = t.signTokens(ctx, key)
	} else {
		var self string
		self, err = os.Executable()
		opts.Binary = filepath.Join(t.programs, "tidemark")
		opts.Nodes = map[string]cluster.NodeOptions{"server": {Binary: self, Flags: []string{"--archive=" + t.lake.archive()}}}
		t.record.doors, t.tokens = []door{atRouter}, []token{{}}
	}
	if err != nil {
		return err
	}
	if t.cluster, err = cluster.Start(ctx, opts); err == nil {
		t.manifest = t.cluster.Manifest()
	}
	return err
}

// signTokens makes the first show every row.
func (t *trial) signTokens(ctx context.Context, key string) error {
	for i, wanted := range []struct {
		token
		flags []string
	}{
		{token{}, []string{"--table=*"}},
		{token{}, []string{"--table=events", "--table=owners"}},
		{token{tenant: "t0"}, []string{"--table=*:tenant=t0"}},
		{token{tenant: "t1"}, []string{"--table=*:tenant=t1"}},
		{token{tenant: "t1"}, []string{"--table=events:tenant=t1", "--table=owners:tenant=t1", "--table=*"}},
		{token{barred: "has expired"}, []string{"--table=*", "--valid-for=1ms"}},
		{token{barred: "has another key"}, []string{"--table=*", "--key=" + key + "2"}},
		{token{barred: "lacks the table"}, []string{"--table=owners"}},
	} {
		text, err := t.command(ctx, append([]string{"token", "--key=" + key, fmt.Sprint("--client=reader", i)}, wanted.flags...)...).Output()
		if err != nil {
			return fmt.Errorf("signing a token: %w", err)
		}
		wanted.text = strings.TrimSpace(string(text))
		t.tokens = append(t.tokens, wanted.token)
	}
	return nil
}

// sync makes one pass, and records what that acknowledged.
func (t *trial) sync(ctx context.Context) error {
	folder := maps.Clone(t.lake.now)
	t.record.folders = append(t.record.folders, folder)
	out, err := t.command(ctx, "sync", "--json", "--dir", t.cluster.Dir(), "--data", t.lake.dir,
		"--time=events=ts", "--key=events=tenant", "--bounds=events=n").Output()
	for in := json.NewDecoder(bytes.NewReader(out)); ; {
		p := pass{at: time.Now(), folder: folder}
		if in.Decode(&p) != nil {
			return err
		}
		t.record.passes = append(t.record.passes, p)
	}
}

// settle waits until the folder is published, and each router gives a whole and fresh answer through each door.
func (t *trial) settle(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for err := t.sync(ctx); err != nil; err = t.sync(ctx) {
		if !backoff.Sleep(ctx, 100*time.Millisecond) {
			return fmt.Errorf("no pass succeeded in %v without faults: %w", patience, err)
		}
	}
	for router := range routers {
		for _, d := range t.record.doors {
			v := visit{reader: &reader{trial: t}, door: d, token: t.tokens[0], router: router}
			for last := new(answer); last.Status != client.Complete || last.Stale; {
				if !backoff.Sleep(ctx, 100*time.Millisecond) {
					return fmt.Errorf("router %d gave no answer in %v without faults: %+v", router, patience, last.verdict)
				}
				v.run(ctx, func(v *visit, ctx context.Context) { last = v.ask(ctx, ask{question: question{Kind: groups}}) })
			}
		}
	}
	return nil
}

// storm runs the readers, the writer and the faults.
func (t *trial) storm(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, t.length)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	for _, role := range []cluster.Role{cluster.Store, cluster.Router, cluster.Server} {
		random := t.newRandom()
		group.Go(func() error { return t.trouble(ctx, role, random) })
	}
	group.Go(func() error { return t.write(ctx) })
	for _, habit := range []struct {
		do      func(*visit, context.Context)
		readers int
	}{{(*visit).browse, 5}, {(*visit).crowd, 1}, {(*visit).page, 4}, {(*visit).export, 3}} {
		for range habit.readers {
			r := &reader{trial: t, random: t.newRandom()}
			group.Go(func() error {
				for backoff.Sleep(ctx, 50*time.Millisecond) {
					r.visit(ctx, habit.do)
				}
				return nil
			})
		}
	}
	t.probe(ctx)
	return group.Wait()
}

// write changes files between passes, and kills one pass in four.
func (t *trial) write(ctx context.Context) error {
	for backoff.Sleep(ctx, 200*time.Millisecond) {
		if err := t.lake.change(); err != nil {
			return err
		}
		limit := timeout
		if t.lake.random.IntN(4) == 0 {
			limit = time.Duration(t.lake.random.IntN(600)) * time.Millisecond
		}
		passing, cancel := context.WithTimeout(ctx, limit)
		_ = t.sync(passing) // The next pass takes over.
		cancel()
	}
	return nil
}
