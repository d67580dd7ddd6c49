package main

import (
	"context"
	"math/rand/v2"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
)

// The history gains days and the live table drops them, so the boundary keeps moving. It lies
// at noon, inside a segment of each table. The flights are the same at every version.
func TestAHybridTableCountsEachFlightOnceUnderFaults(t *testing.T) {
	ctx := t.Context()
	d, c := startFlights(ctx, t)

	const days, firstHistory, overlap = 60, 10, 3
	s, w := make(state, days), &writer{cluster: c, random: rand.New(rand.NewPCG(1, 2))}
	cuts := make([]client.Segment, days)
	op := func(kind client.OpKind, table string, i int) client.Op {
		segment := client.Segment{Name: cuts[i].Name}
		if kind == client.OpAdd {
			segment = cuts[i]
			segment.Replicas = w.place(i)
		}
		segment.Table = table
		return client.Op{Op: kind, Segment: segment}
	}
	var ops []client.Op
	for i := range cuts {
		cut, err := d.cut(s, i, 1)
		must(t, err)
		cuts[i] = cut
		if i < firstHistory {
			ops = append(ops, op(client.OpAdd, "history", i))
		}
		if i >= firstHistory-overlap {
			ops = append(ops, op(client.OpAdd, "live", i))
		}
	}
	noon := func(i int) int64 { return *cuts[i].End - (12 * time.Hour).Milliseconds() }
	ops = append(ops, client.Op{Op: client.OpTable, Segment: client.Segment{Table: table}, Settings: map[string]string{
		"history_table": "history", "live_table": "live", "handover": "time", "boundary": strconv.FormatInt(noon(firstHistory-1), 10),
	}})
	first, err := c.store.Apply(ctx, client.Change{Ops: ops})
	must(t, err)

	faulting, faultsOver := context.WithCancel(ctx)
	var others sync.WaitGroup
	others.Go(func() {
		for i := firstHistory; i < days && faulting.Err() == nil; i++ {
			for _, step := range [][]client.Op{{op(client.OpAdd, "history", i), client.Cover(table, noon(i-1), noon(i))}, {op(client.OpDrop, "live", i-overlap)}} {
				if _, err := c.store.Apply(ctx, client.Change{Ops: step}); err != nil {
					t.Error(err)
					return
				}
				time.Sleep(150 * time.Millisecond)
			}
		}
	})
	var mu sync.Mutex
	right, incomplete, versions := 0, 0, map[uint64]bool{}
	for i, router := range c.Routers {
		others.Go(func() {
			random := rand.New(rand.NewPCG(3, uint64(i)))
			for faulting.Err() == nil {
				q := d.randomQuery(random, days/2, days)
				q.MinVersion, q.TimeoutMS = first, 2000
				want, err := d.answer(s, q)
				if err != nil {
					t.Error(err)
					return
				}
				q.Payload.SQL = strings.Replace(q.Payload.SQL, "FROM flights", "FROM this_table", 1)
				a, err := ask(faulting, router.URL, q)
				mu.Lock()
				switch {
				case err != nil:
					incomplete++
				case string(a.Result) != want:
					t.Errorf("%+v at version %d:\ngot  %.300s\nwant %.300s", q, a.Version, a.Result, want)
					faultsOver()
				default:
					right++
					versions[a.Version] = true
				}
				mu.Unlock()
			}
		})
	}
	for _, fault := range [][3]string{
		{"kill", "server:0", "2s"}, {"pause", "server:2", "3s"}, {"kill", "store:leader", "1s"}, {"wipe", "server:1", "1s"}, {"wipe", "router:0", "500ms"},
	} {
		time.Sleep(3 * time.Second)
		out, err := exec.CommandContext(ctx, c.tidemark, "lab", "fault", "--dir", c.dir, fault[0], fault[1], "--for", fault[2]).CombinedOutput()
		if err != nil {
			t.Errorf("%v: %v: %s", fault, err, out)
		}
	}
	faultsOver()
	others.Wait()
	t.Logf("%d complete answers on %d versions are right; %d were not complete", right, len(versions), incomplete)
	if right < 50 || len(versions) < 20 {
		t.Error("the run showed too little")
	}
}
