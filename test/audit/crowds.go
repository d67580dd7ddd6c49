package main

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"
)

// Dashboards send crowds of queries that a router may share, read the stream, and run into a quota.
const (
	metered     = "metered"
	clientQuota = 5 // queries a second, for each client of metered
)

// stockDashboards adds their tables to the first placement, and returns each partition of the stream.
func stockDashboards(rng *rand.Rand, r *record) (stream [streamPartitions][]line) {
	for p := range stream {
		l := streamLine(rng, int64(p), r.Date, 0)
		l.Table = clicks
		stream[p], r.Placement = []line{l}, append(r.Placement, l)
	}
	for n := range 10 {
		r.Placement = append(r.Placement, saleLine(rng, metered, n, 8))
	}
	return stream
}

func dashboardSettings() []op {
	return []op{setting(clicks, "max_lag", maxLag.String()), setting(metered, "client_quota_qps", fmt.Sprint(clientQuota))}
}

// randomMerge asks for groups, for one row or for whole rows.
func randomMerge(rng *rand.Rand, whole bool) *merge {
	m := *merging
	if whole {
		m = merge{}
	} else if rng.IntN(3) == 0 {
		m.By = nil
		return &m
	}
	for _, i := range rng.Perm(len(columns))[:rng.IntN(3)] {
		m.Order = append(m.Order, pick(rng, []string{"", "-"})+columns[i])
	}
	if whole && m.Order == nil {
		m.Order = []string{"events"} // All rows tie in it.
	}
	m.Limit = pick(rng, []int{0, 1, 3, 10, 100})
	return &m
}

// crowd sends one payload many times at about once. Most of the queries may share a run. Some differ in one
// field, and so must not. Some have little time, and some hang up.
func (c *clients) crowd(rng *rand.Rand, router node) {
	o := order{Serial: c.ids.Add(1), Slow: pick(rng, []int{0, 10, 60}), Whole: rng.IntN(4) == 0}
	if rng.IntN(10) == 0 {
		o.Fails = serverName(rng.IntN(servers))
	}
	first := saleQuery(rng)
	first.Merge = randomMerge(rng, o.Whole)
	switch rng.IntN(6) {
	case 0, 1:
		first = streamQuery(rng)
	case 2:
		first = query{Table: metered, Merge: first.Merge}
	}
	first.Payload, _ = json.Marshal(o)
	var sent sync.WaitGroup
	for n := range 10 {
		x := &exchange{Query: first, ID: fmt.Sprint("crowd-", o.Serial, "-", n), Crowd: o.Serial}
		q := &x.Query
		q.Client = pick(rng, []string{"", "a", "greedy"})
		switch rng.IntN(20) {
		case 0, 1, 2:
			x.HangUp = time.Duration(1+rng.IntN(30)) * time.Millisecond
		case 3, 4:
			q.Timeout = 20
		case 5:
			q.Priority = pick(rng, []string{"low", "high"})
		case 6:
			q.MinVersion = c.newest.Load()
		case 7:
			q.MaxAge = 50
		case 8:
			q.AllowPartial = !q.AllowPartial
		case 9:
			q.Start, q.End = nil, new(dawn+rng.Int64N(60)*hour)
		case 10, 11:
			if q.Merge != nil {
				q.Merge = randomMerge(rng, o.Whole)
			} else {
				q.Partitions = []int64{rng.Int64N(streamPartitions)}
			}
		}
		sent.Go(func() { c.send(router, x) })
		time.Sleep(pick(rng, []time.Duration{0, 0, 0, time.Millisecond, 5 * time.Millisecond, 15 * time.Millisecond}))
	}
	sent.Wait()
}

// glance sends one query that no other is like.
func (c *clients) glance(router node, q query) {
	serial := c.ids.Add(1)
	q.Payload, _ = json.Marshal(order{Serial: serial})
	c.send(router, &exchange{Query: q, ID: fmt.Sprint("glance-", serial)})
}
