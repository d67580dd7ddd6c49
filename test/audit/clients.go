package main

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// clients are the writers and readers of one run.
type clients struct {
	*cluster
	record *record
	ids    atomic.Int64
	newest atomic.Int64 // a recently acknowledged version
	epoch  atomic.Int64 // of the last restore, which forgets every earlier base

	basic   bool   // as in config
	sources string // the folder of fetched segments' files

	attempts sync.WaitGroup
}

// every calls step until ctx ends, with random gaps of about gap.
func every(ctx context.Context, rng *rand.Rand, gap time.Duration, step func()) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(time.Duration(rng.Int64N(int64(2 * gap)))):
			step()
		}
	}
}

// try sends a change to a random member, and waits for patience at most. The attempt then goes on
// running, so that it races with the retry.
func (c *clients) try(rng *rand.Rand, w *write, patience time.Duration) attempt {
	member, replied := pick(rng, c.Stores), make(chan attempt, 1)
	c.attempts.Go(func() {
		var a attempt
		a.span, a.HTTP = c.post(member.URL+"/v1/changes", "", w.Change, &a)
		keep(c.record, &w.Attempts, a)
		replied <- a
	})
	select {
	case a := <-replied:
		return a
	case <-time.After(patience):
		return attempt{}
	}
}

// commit sends a change under one id until the outcome is known, and reports whether it was made.
func (c *clients) commit(rng *rand.Rand, ch change) bool { return c.version(rng, ch) != 0 }

// version commits a change, and returns its version, or 0 if it was not made.
func (c *clients) version(rng *rand.Rand, ch change) int64 {
	ch.ID = fmt.Sprint("change-", c.ids.Add(1))
	if !c.basic {
		ch.Base = max(c.record.Base, c.newest.Load(), c.epoch.Load())
	}
	w := &write{Change: ch}
	keep(c.record, &c.record.Writes, w)
	patience := pick(rng, []time.Duration{time.Millisecond, time.Second, time.Second, time.Second, time.Second})
	if len(named(ch.Ops)) > 100 {
		patience = 5 * time.Second
	}
	a := c.try(rng, w, patience)
	for deadline := c.now() + time.Minute; a.open() && c.now() < deadline; time.Sleep(20 * time.Millisecond) {
		a = c.try(rng, w, max(patience, 2*time.Second))
	}
	if a.HTTP != 200 {
		return 0
	}
	c.newest.Store(a.Version)
	switch rng.IntN(12) {
	case 0:
		c.try(rng, w, time.Second)
	case 1:
		impostor := &write{Change: change{ID: ch.ID, Base: ch.Base, Ops: []op{{Op: "put", line: randomLine(rng, key{contended, "impostor"})}}}, Impostor: true}
		keep(c.record, &c.record.Writes, impostor)
		c.try(rng, impostor, time.Second)
	}
	return a.Version
}

// own makes one change to the owner's segments, or to the contended ones.
func (c *clients) own(rng *rand.Rand, owner int, v view) {
	var ch change
	if rng.IntN(4) == 0 {
		ch.IfVersion = max(c.record.Base, c.newest.Load()-pick(rng, []int64{0, 0, 5, 100}))
	}
	if rng.IntN(4) == 0 {
		ch.Ops = []op{contendedOp(rng)}
		c.commit(rng, ch)
		return
	}
	draft := maps.Clone(v)
	for range pick(rng, []int{1, 1, 1, 2, 5}) {
		ch.Ops = append(ch.Ops, ownedOp(rng, owner, draft))
		draft.apply(ch.Ops[len(ch.Ops)-1:])
	}
	if c.basic && overwrites(ch.Ops) { // Earlier releases let the last one win.
		return
	}
	if c.commit(rng, ch) {
		v.apply(ch.Ops)
	}
}

// operate does one of an operator's tasks, and undoes it.
func (c *clients) operate(rng *rand.Rand) {
	do := func(force bool, ops ...op) { c.commit(rng, change{Ops: ops, Force: force}) }
	linger := func() { time.Sleep(time.Duration(rng.IntN(700)) * time.Millisecond) }
	server := serverName(rng.IntN(servers))
	switch rng.IntN(5) {
	case 0:
		do(false, op{Op: "server", Server: server, State: pick(rng, []string{"down", "draining"})})
	case 1:
		do(true, op{Op: "drain", Server: server})
	case 2:
		table := line{key: key{Table: pick(rng, shared[:3])}}
		do(false, op{Op: "table", line: table, Settings: map[string]string{"policy": pick(rng, []string{"balanced", "fewest_servers"})}})
	default:
		l := randomLine(rng, key{scratch, pick(rng, stems)})
		l.Replicas = append(l.Replicas, ghost)
		do(false, op{Op: "server", Server: ghost, State: "up"}, op{Op: "put", line: l})
		linger()
		do(true, op{Op: "retire_server", Server: ghost})
		if rng.IntN(2) == 0 {
			do(false, op{Op: "drop_table", line: line{key: key{Table: scratch}}})
		}
	}
	linger()
	do(false, op{Op: "server", Server: server, State: "up"})
}

// refresh replaces the whole bulk table, reusing most names. Sometimes it shrinks it enough to need force.
func (c *clients) refresh(rng *rand.Rand, size int, v view) {
	o := op{Op: "replace", line: line{key: key{Table: bulk}}, Add: bulkLines(rng, pick(rng, []int{size, size, size / 3}))}
	for _, k := range v.keys() {
		o.Drop = append(o.Drop, k.Segment)
	}
	if c.commit(rng, change{Ops: []op{o}, Force: rng.IntN(2) == 0}) {
		v.apply([]op{o})
	}
}

func (c *clients) ask(router node, route bool, q query) *exchange {
	return c.send(router, &exchange{Route: route, Query: q})
}

func (c *clients) send(router node, x *exchange) *exchange {
	x.Router = router.Name
	path := "/v1/query"
	if x.Route {
		path = "/v1/route"
	}
	ctx, cancel := context.WithTimeout(context.Background(), cmp.Or(x.HangUp, never))
	defer cancel()
	x.span, x.HTTP = c.postWithin(ctx, router.URL+path, x.ID, x.Query, &x.Answer)
	keep(c.record, &c.record.Answers, x)
	return x
}

// browse sends one query or route. After a route it often plans a retry without one of its servers.
func (c *clients) browse(rng *rand.Rand, router node) {
	q := randomQuery(rng, c.newest.Load())
	x := c.ask(router, q.Table != bulk && rng.IntN(5) == 0, q)
	if x.Route && x.HTTP == 200 && x.Answer.Version != nil && len(x.Answer.Plan) > 0 && rng.IntN(2) == 0 {
		time.Sleep(time.Duration(rng.IntN(100)) * time.Millisecond)
		failed := pick(rng, slices.Sorted(maps.Keys(x.Answer.Plan)))
		q.Version, q.Segments, q.Exclude = *x.Answer.Version, x.Answer.Plan[failed], []string{failed}
		c.ask(router, true, q)
	}
}

// read streams a table, or all, from a member: at the head if version is 0.
func (c *clients) read(member node, table string, version int64) (*read, error) {
	parameters := url.Values{}
	if table != "" {
		parameters.Set("table", table)
	}
	if version != 0 {
		parameters.Set("version", fmt.Sprint(version))
	}
	r := &read{span: span{From: c.now()}, Table: table, Asked: version}
	var err error
	r.Lines, r.Version, err = stream[line](c.cluster, member.URL+"/v1/placement?"+parameters.Encode())
	r.To = c.now()
	return r, err
}

func (c *clients) inspect(rng *rand.Rand, member node) {
	version := pick(rng, []int64{0, 0, max(c.record.Base, c.newest.Load()-rng.Int64N(300))})
	if r, err := c.read(member, pick(rng, []string{contended, contended, pick(rng, shared)}), version); err == nil {
		keep(c.record, &c.record.Reads, r)
	}
}
