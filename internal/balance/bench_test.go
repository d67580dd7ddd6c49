package balance

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"
)

// BenchmarkRound times the planner on 2.2 million scattered segments and 600 servers.
func BenchmarkRound(b *testing.B) {
	const tables, size = 150, 14_700
	random := rand.New(rand.NewPCG(1, 2))
	anywhere := func(int) []serverID { return ring(600, 3)(random.IntN(600)) }
	w, p := newWorld(b, plain(600)...), newPlanner()
	for i := range tables {
		w.fill(fmt.Sprint("t", i), size, anywhere)
		w.set(fmt.Sprint("t", i), "replicas=3")
	}
	round := func(p *Planner) {
		p.Observe(w.head, tick)
		p.Next(100)
	}
	round(p)

	b.Run("from nothing", func(b *testing.B) {
		for b.Loop() {
			round(newPlanner())
		}
	})
	b.Run("after 6 changes", func(b *testing.B) {
		var spent time.Duration
		for b.Loop() {
			for range 6 {
				w.fill(fmt.Sprint("t", random.IntN(tables)), 1, anywhere)
			}
			began := time.Now()
			round(p)
			spent += time.Since(began)
		}
		b.ReportMetric(float64(spent)/float64(b.N), "ns/op")
	})
	b.Run("after a drain", func(b *testing.B) {
		for id := serverID(0); b.Loop(); id++ {
			w.edit(drain, id)
			round(p)
		}
	})
}

// BenchmarkTargetInAnOutage times one segment's decision while 1,000 of 3,000 servers are down.
func BenchmarkTargetInAnOutage(b *testing.B) {
	w, p := newWorld(b, plain(3000)...), newPlanner()
	w.fill("t", 3000, ring(3000, 3))
	w.set("t", "replicas=3")
	var down []serverID
	for id := serverID(0); id < 3000; id += 3 {
		down = append(down, id)
	}
	w.edit(kill, down...)
	p.Observe(w.head, tick)
	for b.Loop() {
		p.fleet.targetOf(p.tables["t"], listing{online: []serverID{0, 1, 2}}, 1, nil)
	}
}
