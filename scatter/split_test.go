package scatter_test

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
	"github.com/tidemark/tidemark/scatter"
)

var noHedges = scatter.Config{HedgeShare: -1}

func TestQueriesOfOneSizeAreSplitOnlyIfTheirTimeFollowsTheirSegments(t *testing.T) {
	for _, each := range []time.Duration{10 * ms, time.Second} {
		f := newFleet(t, source(replicated(1000, 0, 1)...), noHedges)
		f.takes = func(placement.ServerID, int) time.Duration { return each }
		for i := range 100 {
			if took := f.run(all); f.wantAll(1000).Requests > 2 || took > each {
				t.Fatalf("query %d: %d requests of %v each took %v", i, len(f.asked), each, took)
			}
		}
	}
	f := newFleet(t, source(replicated(1000, 0, 1)...), noHedges)
	for i := range 100 {
		if took := f.run(all); i > 3 && took > linear(0, 1000)/3 {
			t.Fatalf("query %d took %v in %d requests, and would take %v in one", i, took, len(f.asked), linear(0, 1000))
		}
	}
}

func TestAKindThatGainsNothingFromSplittingSoonStops(t *testing.T) {
	f, q := newFleet(t, source(replicated(1000, 0, 1)...), noHedges).learn(1000), all
	f.takes, q.Kind = func(placement.ServerID, int) time.Duration { return 20 * ms }, 7
	for i := range 100 {
		if f.run(q); i >= 5 && len(f.asked) > 2 {
			t.Fatalf("query %d made %d requests", i, len(f.asked))
		}
	}
}

// Nothing tells it from the quick queries of its kind, so it is split like them.
func TestASlowQueryThatIsAsSlowForEachPieceHasTheRestJoined(t *testing.T) {
	f := newFleet(t, source(replicated(1000, 0, 1)...), noHedges).learn(1000)
	f.takes = func(server placement.ServerID, n int) time.Duration { return time.Second + linear(server, n) }
	f.run(all)
	if effort := f.wantAll(1000); effort.Restarts != 0 || effort.Requests > 10 {
		t.Fatalf("effort %+v", effort)
	}
}

func TestAPartialAnswerKeepsThePiecesOfAQueryThatIsTooSlowForItsTimeout(t *testing.T) {
	f, q := newFleet(t, source(replicated(1000, 0, 1)...), noHedges).learn(1000), all
	q.AllowPartial, q.Timeout = true, 2*time.Second
	f.takes = func(_ placement.ServerID, n int) time.Duration { return time.Duration(n) * 30 * ms }
	f.run(q)
	if covered := len(f.covered()); covered < len(f.asked[1].IDs) || covered+f.Outcome().Missing.Count != 1000 {
		t.Fatalf("%d segments are covered, and %d missing", covered, f.Outcome().Missing.Count)
	}
}

// Pieces would go to it one after another, and nothing would be gained.
func TestAServerThatReportsNothingGetsItsShareInOneRequest(t *testing.T) {
	f := newFleet(t, source(replicated(1000, 0, 1)...), noHedges)
	f.mute = true
	f.learn(500).run(firstOf(500))
	if effort := f.wantAll(500); effort.Requests != 1 {
		t.Fatalf("effort %+v", effort)
	}
}

func TestPiecesDoNotWaitInAQueueOneAfterAnotherUntilTheTimeout(t *testing.T) {
	f := newFleet(t, source(replicated(1000, 0)...), scatter.Config{}).learn(1000)
	f.load.Wait, f.load.UsualWait = 400*ms, 400*ms
	f.beat(0)
	f.run(all)
	if effort := f.wantAll(1000); effort.Requests < 20 {
		t.Fatalf("it was hardly split: %+v", effort)
	}
}

// Each piece has its other replicas on many servers, so it is not taken there just to save time.
func TestHeldPiecesLeaveAServerWhoseEngineIsStuck(t *testing.T) {
	var segments []placement.Segment
	for _, id := range upTo(1000) {
		segments = append(segments, segment(id, 0, placement.ServerID(1+id%7)))
	}
	f := newFleet(t, source(segments...), noHedges).learn(1000)
	f.takes = func(server placement.ServerID, n int) time.Duration {
		if server == 0 {
			return never
		}
		return linear(server, n)
	}
	f.run(all)
	if effort := f.wantAll(1000); effort.Retries == 0 {
		t.Fatalf("the stuck server was not asked: %+v", effort)
	}
}

// The first failure has the held pieces of so large a query planned again, onto the same server.
func TestEveryPieceOnAnOnlyReplicaGetsASecondTry(t *testing.T) {
	f := newFleet(t, source(replicated(13_000, 0)...), scatter.Config{}).learn(300)
	tried := map[placement.SegmentID]bool{}
	for f.ask(all); !f.Done(); {
		for _, request := range f.requests() {
			if tried[request.IDs[0]] {
				f.answer(request, ms)
			} else {
				f.Fail(f.now, request.Ticket)
			}
			tried[request.IDs[0]] = true
		}
	}
	if f.wantAll(13_000); len(tried) < 5 {
		t.Fatalf("only %d pieces", len(tried))
	}
}

func TestPiecesAndMovesKeepToAffinityAndPreferences(t *testing.T) {
	for name, steer := range map[string]func(*scatter.Query, placement.Attrs){
		"affinity":    func(q *scatter.Query, _ placement.Attrs) { q.Affinity = "a user" },
		"prefer":      func(q *scatter.Query, _ placement.Attrs) { q.Prefer = placement.Attrs{"zone": "west"} },
		"prefer_zone": func(_ *scatter.Query, table placement.Attrs) { table[plan.SettingPreferZone] = "west" },
	} {
		q, settings := all, placement.Attrs{}
		steer(&q, settings)
		m := zoned().commit(placement.TableDelta{Settings: settings, Put: replicated(500, 0, 1, 2)})
		f := newFleet(t, m, scatter.Config{}).learn(500)
		asked := map[placement.ServerID]int{}
		for f.ask(q); !f.Done(); {
			for _, request := range f.requests() {
				asked[request.Server]++
				f.Queued(f.now, request.Ticket, 100*ms)
				f.answer(request, ms)
			}
		}
		if o := f.want(scatter.Complete, "", 2, upTo(500)...); len(asked) != 1 || o.Effort.Requests < 5 {
			t.Errorf("%s: requests by server are %v", name, asked)
		}
	}
}

// zoned has no table yet. Its even servers are in the east, and its odd ones in the west.
func zoned() *memory {
	var delta placement.Delta
	for id := range placement.ServerID(8) {
		zone := []string{"east", "west"}[id%2]
		delta.Servers = append(delta.Servers, placement.Server{ID: id, Name: "s" + string('0'+rune(id)), Alive: true, Attrs: placement.Attrs{"zone": zone}})
	}
	return new(memory).publish(placement.Empty(0), &delta)
}

func TestScansAreCutThoughTheirTablesOtherQueriesAreCheap(t *testing.T) {
	for _, segments := range []int{8, 100, 1000} {
		f, scan := newFleet(t, source(replicated(segments, 0, 1)...), scatter.Config{}), all
		f.takes = func(placement.ServerID, int) time.Duration { return ms }
		for range 200 {
			f.run(all)
		}
		const whole = 2 * time.Second
		f.takes = func(_ placement.ServerID, n int) time.Duration {
			return ms + whole*time.Duration(n)/time.Duration(segments)
		}
		scan.Kind = 7
		for i := range 20 {
			// The first has yet to show that it is slow, and that one segment is not.
			took := f.run(scan)
			if f.wantAll(segments); took > whole*3/4 || i > 2 && took > whole/3 {
				t.Errorf("scan %d of %d segments took %v in %d requests", i, segments, took, len(f.asked))
			}
		}
	}
}

func TestANewRouterCutsAQueryThatCannotMeetItsTimeoutWhole(t *testing.T) {
	for _, cfg := range []scatter.Config{{}, noHedges} {
		f := newFleet(t, source(replicated(1000, 0, 1)...), cfg)
		f.takes = func(_ placement.ServerID, n int) time.Duration { return ms + time.Duration(n)*12*ms }
		for range 10 {
			f.run(all)
			f.wantAll(1000)
		}
	}
}

// Most of each piece is only on the stuck server, so a new plan gives most of it back to that one.
func TestHeldPiecesGiveUpNoSegmentThatASoundReplicaHas(t *testing.T) {
	var segments []placement.Segment
	for _, id := range upTo(1000) {
		if id%4 == 0 {
			segments = append(segments, segment(id, 0, 1))
		} else {
			segments = append(segments, segment(id, 0))
		}
	}
	f := newFleet(t, source(segments...), noHedges).learn(1000)
	f.takes = func(server placement.ServerID, n int) time.Duration {
		if server == 0 {
			return never
		}
		return linear(server, n)
	}
	partial := all
	partial.AllowPartial = true
	f.run(partial)
	if missing := f.Outcome().Missing.Count; missing != 750 {
		t.Errorf("%d segments are missing, and 750 have no other replica", missing)
	}
}
