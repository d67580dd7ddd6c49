package scatter_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/scatter"
)

const survivor placement.ServerID = 7

// scattered returns n segments with three replicas each, mostly alike in runs, and those that the survivor has.
func scattered(random *rand.Rand, n int) (segments []placement.Segment, survive ids) {
	pick := func() (online []placement.ServerID) {
		for _, server := range random.Perm(8)[:3] {
			online = append(online, placement.ServerID(server))
		}
		slices.Sort(online)
		return online
	}
	usual := pick()
	for _, id := range upTo(n) {
		if random.IntN(100) == 0 {
			usual = pick()
		}
		online := usual
		if random.IntN(20) == 0 {
			online = pick()
		}
		segments = append(segments, segment(id, online...))
		if slices.Contains(online, survivor) {
			survive = append(survive, id)
		}
	}
	return segments, survive
}

// runOnSurvivor takes a query to its end while every other server is silent.
func (f *fleet) runOnSurvivor(q scatter.Query) {
	for f.ask(q); !f.Done(); {
		requests := f.requests()
		for _, request := range requests {
			if request.Server == survivor {
				ran := linear(survivor, len(request.IDs))
				f.now = f.now.Add(ran)
				f.answer(request, ran)
			}
		}
		if len(requests) == 0 {
			f.now = slices.MaxFunc([]time.Time{f.now, f.Wake()}, time.Time.Compare)
			f.Tick(f.now)
		}
	}
}

func TestTheLastSoundServerAnswersForAllThatItHas(t *testing.T) {
	const n = 600
	for seed := range uint64(10) {
		segments, survive := scattered(rand.New(rand.NewPCG(seed, 0)), n)
		f := newFleet(t, source(segments...), scatter.Config{}).learn(n)
		q := firstOf(n)
		q.AllowPartial = true
		for query := range 3 { // The later ones find the other servers in doubt.
			f.runOnSurvivor(q)
			if got := f.covered(); !slices.Equal(got, survive) {
				t.Errorf("seed %d: query %d covers %d of the sound server's %d segments", seed, query, len(got), len(survive))
			}
		}
	}
}

func TestABrokenConnectionCostsNoReplyThatAnotherReplicaHasGiven(t *testing.T) {
	for _, othersFail := range []bool{false, true} {
		q := all
		q.AllowPartial = true
		d := start(t, source(segment(1, 0, survivor), segment(2, 0, 1)), q)
		first := d.one()
		for began := d.now; d.Wake().Sub(began) < 4*time.Second; {
			d.sleep()
			for _, request := range d.requests() {
				if request.Server == survivor {
					d.reply(request)
				} else if othersFail {
					d.Fail(d.now, request.Ticket)
				}
			}
		}
		d.Broke(d.now, first.Ticket)
		lastResort := d.one()
		if lastResort.Server != 0 || !slices.Equal(lastResort.IDs, ids{2}) {
			t.Fatalf("server %d is asked for %v, and only segment 2 has no reply", lastResort.Server, lastResort.IDs)
		}
		d.reply(lastResort)
		d.want(scatter.Complete, "", 1, 1, 2)
	}
}
