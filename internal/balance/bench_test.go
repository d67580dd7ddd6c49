package balance

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tidemark/tidemark/placement"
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

// BenchmarkRoundByAge has 400,000 settled segments of 400 days, of which 7 are on 60 hot servers, and the rest on 540 cold ones.
func BenchmarkRoundByAge(b *testing.B) {
	const size, perDay = 400_000, 1000
	for _, settings := range []string{"replicas=3", "age_tiers=hot:3:7d,cold:3"} {
		w := newWorld(b, slices.Concat(slices.Repeat([]string{"/hot"}, 60), slices.Repeat([]string{"/cold"}, 540))...)
		segment := func(i int) placement.Segment {
			end := today.UnixMilli() - int64(i)*day.Milliseconds()/perDay
			s := placement.Segment{Name: fmt.Sprint("s", i), Start: end - 1000, End: end, Partition: int32(i % 8), Online: ring(60, 3)(i)}
			if end <= ago(7) {
				s.Online = ring(540, 3)(i)
				for j := range s.Online {
					s.Online[j] += 60
				}
			}
			return s
		}
		segments := make([]placement.Segment, size)
		for i := range segments {
			segments[i] = segment(i)
		}
		w.put("t", segments...)
		w.set("t", settings)
		round := func(p *Planner, date time.Time) {
			p.SetDates(date, date)
			p.Observe(w.head, tick)
			p.Next(100)
		}
		p := newPlanner()
		round(p, today)

		b.Run(settings+"/from nothing", func(b *testing.B) {
			for b.Loop() {
				round(newPlanner(), today)
			}
		})
		b.Run(settings+"/idle", func(b *testing.B) {
			for b.Loop() {
				round(p, today)
			}
		})
		b.Run(settings+"/the date moves", func(b *testing.B) {
			for i := 0; b.Loop(); i++ {
				round(p, today.Add(time.Duration(i%2)*time.Minute))
			}
		})
	}
}
