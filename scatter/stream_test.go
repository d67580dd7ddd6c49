package scatter_test

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/scatter"
)

func streamOfAll() scatter.Query {
	q := all
	q.Stream = true
	return q
}

// deliver replies with a result that starts with its ticket, and goes on with the ids that it covers.
func (f *fleet) deliver(request scatter.Request, lacks ...placement.SegmentID) {
	covered := slices.DeleteFunc(slices.Clone(request.IDs), func(id placement.SegmentID) bool { return slices.Contains(lacks, id) })
	f.c.Heard(f.now, request.Server, &f.load, true)
	f.Reported(f.now, request.Ticket, append(ids{uint64(request.Ticket)}, covered...), lacks, &scatter.Report{Load: f.load, Ran: ms})
}

func TestAStreamPassesEachSegmentOnceOrIsRefusedThroughEveryEvent(t *testing.T) {
	completeAfter := map[string]int{}
	rapid.Check(t, func(t *rapid.T) {
		l := drawLayout(t)
		l.place(func() []placement.ServerID { return []placement.ServerID{0, 2, 4, 6} })
		f := newFleet(t, l.memory, scatter.Config{}).learn(l.count)
		for range 5 {
			passed, events := streamAtRandom(t, l, f)
			slices.Sort(passed)
			switch o := f.Outcome(); {
			case len(slices.Compact(slices.Clone(passed))) != len(passed):
				t.Fatalf("some segment was passed on twice: %v", passed)
			case o.Status == scatter.Complete && !slices.Equal(passed, upTo(l.count)):
				t.Fatalf("of %d segments, a complete stream had %v", l.count, passed)
			case o.Status == scatter.Complete:
				for _, event := range events {
					completeAfter[event]++
				}
				completeAfter["hedge"] += o.Effort.Hedges
			case o.Reason != scatter.Overloaded && o.Missing.Count == 0:
				t.Fatalf("a refusal names nothing: %+v", o)
			}
			l.place(func() []placement.ServerID { return drawServers(t, 3) })
		}
	})
	for _, event := range []string{"lost", "put back", "lacks", "fail", "hedge", "pause"} {
		if completeAfter[event] == 0 {
			t.Errorf("no stream was complete after %q: %v", event, completeAfter)
		}
	}
}

func streamAtRandom(t *rapid.T, l *layout, f *fleet) (passed ids, events []string) {
	kinds := slices.Concat(slices.Repeat([]string{"answer"}, 8), []string{"tick", "tick", "tick", "sleep", "fail", "broke", "erred", "full", "queued", "lacks", "put back", "lost", "moves"})
	var out []scatter.Request
	var taken []ids
	for f.ask(streamOfAll()); !f.Done(); {
		for f.Pieces() < 3 && f.Release(f.now, rapid.IntRange(5, 30).Draw(t, "piece")) {
			continue
		}
		for _, request := range f.requests() {
			l.check(t, request)
			out = append(out, request)
		}
		for result, ok := f.Take(); ok; result, ok = f.Take() {
			taken = append(taken, result)
		}
		out = slices.DeleteFunc(out, func(r scatter.Request) bool { return !f.Awaits(r.Ticket) })
		switch event := rapid.SampledFrom(kinds).Draw(t, "event"); {
		case len(taken) > 0 && event == "lost":
			f.Lost(f.now, scatter.Ticket(taken[0][0]))
			taken, events = taken[1:], append(events, event)
		case len(taken) > 0 && (len(out) == 0 || rapid.Bool().Draw(t, "passes")):
			passed, taken = append(passed, taken[0][1:]...), taken[1:]
		case len(out) == 0 && f.Pieces() > 0 && slices.Contains(events, "full"):
			out, events = append(out, f.awaitRequest()), append(events, "pause")
			l.check(t, out[0])
		case len(out) == 0:
			if f.End(); !f.Done() {
				t.Fatal("nothing is under way, and the stream does not end")
			}
		case event == "moves":
			l.place(func() []placement.ServerID { return drawServers(t, 3) })
		case event != "lost":
			f.befall(t, event, rapid.SampledFrom(out).Draw(t, "request"))
			events = append(events, event)
		}
	}
	return passed, events
}

func (f *fleet) befall(t *rapid.T, event string, request scatter.Request) {
	switch event {
	case "tick":
		f.now = f.Wake()
		f.beat(0, 1, 2, 3, 4, 5, 6, 7)
		f.Tick(f.now)
	case "sleep":
		f.sleep()
	case "fail":
		f.Fail(f.now, request.Ticket)
	case "broke":
		f.Broke(f.now, request.Ticket)
	case "erred":
		f.Erred(f.now, request.Ticket)
	case "full":
		f.Full(f.now, request.Ticket)
	case "queued":
		f.Queued(f.now, request.Ticket, 200*ms)
	case "lacks":
		f.deliver(request, rapid.SliceOfNDistinct(rapid.SampledFrom(request.IDs), 1, -1, rapid.ID).Draw(t, "lacks")...)
	case "put back":
		f.PutBack(f.now, request.Ticket)
	default:
		f.deliver(request)
	}
}

func TestAStreamsTimeoutIsEachPiecesAndNotItsClients(t *testing.T) {
	f := newFleet(t, source(replicated(10, 0)...), noHedges)
	f.ask(streamOfAll())
	f.Release(f.now, 2)
	f.deliver(f.one())
	f.now = f.now.Add(time.Hour)
	if f.Tick(f.now); f.Done() {
		t.Fatal("the stream timed out while it waited for its caller")
	}
	released := f.now
	f.Release(f.now, 3)
	for f.one(); !f.Done(); {
		f.sleep()
	}
	if o := f.Outcome(); o.Reason != scatter.Incomplete || o.Missing.Count != 3 || f.now.Sub(released) != scatter.DefaultTimeout {
		t.Fatalf("after %v: %+v", f.now.Sub(released), o)
	}
}

func TestOneWorkingReplicaMakesAStreamCompleteThoughOthersOutrunItAndLoseTheirResults(t *testing.T) {
	outrun := 0
	rapid.Check(t, func(t *rapid.T) {
		const segments = 40
		f := newFleet(t, source(replicated(segments, 0, 1, 2)...), scatter.Config{}).learn(segments)
		good := placement.ServerID(rapid.IntRange(0, 2).Draw(t, "good"))
		serverOf := map[scatter.Ticket]placement.ServerID{}
		var out []scatter.Request
		var passed ids
		for f.ask(streamOfAll()); !f.Done(); f.End() {
			if f.Pieces() == 0 && f.Release(f.now, 10) {
				out = append(out, f.requests()...)
				f.befall(t, "tick", scatter.Request{})
			}
			out = slices.DeleteFunc(append(out, f.requests()...), func(r scatter.Request) bool { return !f.Awaits(r.Ticket) })
			request := rapid.SampledFrom(out).Draw(t, "request")
			serverOf[request.Ticket] = request.Server
			f.deliver(request)
			for result, ok := f.Take(); ok; result, ok = f.Take() {
				if ticket := scatter.Ticket(result[0]); serverOf[ticket] == good {
					passed = append(passed, result[1:]...)
				} else {
					f.Lost(f.now, ticket)
				}
			}
		}
		if slices.Sort(passed); f.Outcome().Status != scatter.Complete || !slices.Equal(passed, upTo(segments)) {
			t.Fatalf("%+v, with %v", f.Outcome(), passed)
		}
		outrun += f.Outcome().Effort.Hedges
	})
	if outrun == 0 {
		t.Error("no request was hedged")
	}
}
