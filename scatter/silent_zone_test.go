package scatter_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/scatter"
)

// runOn takes a query to its end, and returns how long that took. Only the sound servers speak, after a pause.
func (f *fleet) runOn(q scatter.Query, pause time.Duration, sound ...placement.ServerID) time.Duration {
	began := f.now
	var owed []scatter.Request
	for f.ask(q); !f.Done(); {
		requests := f.requests()
		owed = append(owed, slices.DeleteFunc(slices.Clone(requests), func(r scatter.Request) bool { return !slices.Contains(sound, r.Server) })...)
		if f.now.Sub(began) >= pause {
			f.beat(sound...)
			for _, request := range owed {
				f.answer(request, linear(1, len(request.IDs)))
			}
			owed = nil
		}
		if len(requests) == 0 {
			f.now = f.now.Add(5 * ms)
			f.Tick(f.now)
		}
	}
	return f.now.Sub(began)
}

func TestSegmentsThatOnlySilentServersHaveCostNoOthersTheirAnswer(t *testing.T) {
	type stretch struct {
		segments int
		on       []placement.ServerID
	}
	on := func(segments int, servers ...placement.ServerID) stretch { return stretch{segments, servers} }
	for name, test := range map[string]struct {
		table       []stretch
		wait, pause time.Duration // Of the sound server.
	}{
		"rests run out":        {[]stretch{on(120, 0, 2, 3), on(34, 0, 2), on(27, 2), on(253, 0, 1)}, 100 * ms, 0},
		"the sound one paused": {[]stretch{on(108, 0), on(104, 0, 1)}, 0, 200 * ms},
	} {
		var segments []placement.Segment
		lost := 0
		for _, s := range test.table {
			segments = append(segments, replicated(len(segments)+s.segments, s.on...)[len(segments):]...)
			if !slices.Contains(s.on, 1) {
				lost += s.segments
			}
		}
		f, q := newFleet(t, source(segments...), scatter.Config{}).learn(len(segments)), all
		f.c.Heard(f.now, 1, &scatter.Load{Wait: test.wait, Pace: 1, Workers: 4}, false)
		q.AllowPartial = true
		f.runOn(q, test.pause, 1)
		if missing := f.Outcome().Missing.Count; missing != lost {
			t.Errorf("%s: %d segments are missing, and only %d have no sound replica", name, missing, lost)
		}
	}
}

// Servers 0 and 2 are in one zone.
func TestAHedgeThatMeetsASecondSilentServerOfAZoneIsHedgedInTurn(t *testing.T) {
	hedges := 0
	for range 20 { // Replicas are drawn at random.
		f := newFleet(t, zoned().put(segment(1, 0, 1, 2), segment(2, 3)), scatter.Config{}).learn(2)
		f.c.Heard(f.now, 1, &scatter.Load{Wait: 20 * ms, Pace: 1, Workers: 4}, false) // So it is mostly asked last.
		if took := f.runOn(all, 0, 1, 3); took > 50*ms {
			t.Errorf("it took %v", took)
		}
		hedges = max(hedges, f.want(scatter.Complete, "", 2, 1, 2).Effort.Hedges)
	}
	if hedges != 2 {
		t.Errorf("the most hedges of a query were %d", hedges)
	}
}
