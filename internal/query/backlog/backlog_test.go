package backlog_test

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/tidemark/tidemark/internal/query/backlog"
	"github.com/tidemark/tidemark/internal/query/choice"
	"github.com/tidemark/tidemark/internal/query/fair"
)

const ms = time.Millisecond

type item = backlog.Item[string]

var t0 = time.Unix(1, 0)

func request(name string, table uint32, expect time.Duration) *item {
	return &item{Value: name, Flow: fair.FlowOf(fmt.Sprint(table), 0, choice.Normal), Terms: choice.Terms{Expect: expect}}
}

// served returns the order in which one busy worker gets to these, which arrive a millisecond apart.
func served(cfg backlog.Config, items ...*item) (order []string) {
	cfg.Workers, cfg.MaxWait = 1, time.Minute
	q, running, now := backlog.New[string](cfg), request("", 0, ms), t0
	for _, it := range append([]*item{running}, items...) {
		q.Add(now, it)
		now = now.Add(ms)
	}
	for range items {
		q.Remove(now, running, true)
		running = q.Next(now)
		order = append(order, running.Value)
	}
	return order
}

func TestTheOrderOfService(t *testing.T) {
	yielding := func(name string, yield time.Duration) *item {
		it := request(name, 0, ms)
		it.Yield = yield
		return it
	}
	ranked := func(name string, priority choice.Priority) *item {
		return &item{Value: name, Flow: fair.FlowOf("ranked", 0, priority)}
	}
	for name, c := range map[string]struct {
		mostYield time.Duration
		items     []*item
		want      []string
	}{
		"small overtakes large":     {time.Second, []*item{yielding("large", 100*ms), yielding("small", 0)}, []string{"small", "large"}},
		"only for as long as asked": {time.Second, []*item{yielding("large", 1500*time.Microsecond), yielding("a", 0), yielding("b", 0)}, []string{"a", "large", "b"}},
		"unless in order":           {0, []*item{yielding("large", 100*ms), yielding("small", 0)}, []string{"large", "small"}},
		"by priority":               {time.Second, []*item{ranked("low", choice.Low), ranked("normal", choice.Normal), ranked("high", choice.High)}, []string{"high", "normal", "low"}},
		"a table with a backlog gives way": {
			0, []*item{request("a1", 1, 20*ms), request("a2", 1, 20*ms), request("a3", 1, 20*ms), request("b", 2, 20*ms)}, []string{"a1", "b", "a2", "a3"},
		},
	} {
		if got := served(backlog.Config{MostYield: c.mostYield}, c.items...); !slices.Equal(got, c.want) {
			t.Errorf("%s: got %v", name, got)
		}
	}
}

// stream is requests that come at a steady rate, and what came of them.
type stream struct {
	flow          func(n int) fair.Flow
	client        string
	every, takes  time.Duration
	expect        time.Duration // what routers say that they take
	sent, refused int
	done, evicted int
	longest       time.Duration // of their waits
	next          time.Time
}

func of(table string, client uint32) func(int) fair.Flow {
	return func(int) fair.Flow { return fair.FlowOf(table, client, choice.Normal) }
}

// server runs streams in virtual time, a millisecond at a step.
type server struct {
	*backlog.Queue[*stream]
	now     time.Time
	running []*backlog.Item[*stream]
	due     []time.Time
}

func newServer(workers int) *server {
	return &server{Queue: backlog.New[*stream](backlog.Config{Workers: workers, MaxWait: 500 * ms}), now: t0}
}

func (s *server) run(d time.Duration, streams ...*stream) {
	for _, from := range streams {
		from.refused, from.done, from.longest, from.next = 0, 0, 0, s.now
	}
	start := func(it *backlog.Item[*stream]) {
		s.running, s.due = append(s.running, it), append(s.due, s.now.Add(it.Value.takes))
	}
	for end := s.now.Add(d); s.now.Before(end); s.now = s.now.Add(ms) {
		for i, it := range slices.Backward(s.running) {
			if !s.due[i].After(s.now) {
				it.Value.done++
				it.Value.longest = max(it.Value.longest, s.Remove(s.now, it, true).Queued)
				s.running, s.due = slices.Delete(s.running, i, i+1), slices.Delete(s.due, i, i+1)
			}
		}
		if it := s.Evict(s.now); it != nil {
			i := slices.Index(s.running, it)
			s.running, s.due = slices.Delete(s.running, i, i+1), slices.Delete(s.due, i, i+1)
			s.Requeue(s.now, it)
			it.Value.evicted++
		}
		for it := s.Next(s.now); it != nil; it = s.Next(s.now) {
			start(it)
		}
		for _, from := range streams {
			for ; !from.next.After(s.now); from.next = from.next.Add(from.every) {
				from.sent++
				it := &backlog.Item[*stream]{Value: from, Client: from.client, Flow: from.flow(from.sent), Terms: choice.Terms{Expect: from.expect}}
				if _, accepted := s.Add(s.now, it); !accepted {
					from.refused++
				} else if it.Running() {
					start(it)
				}
			}
		}
	}
}

func TestAFullQueueRefusesWhoeverFillsItAndNoOtherWhateverRoutersExpect(t *testing.T) {
	const workers, over = 4, 4
	newNames := func(n int) fair.Flow { return fair.FlowOf("heavy", uint32(n+2), choice.Normal) }
	manyNames := func(n int) fair.Flow { return fair.FlowOf("heavy", uint32(n%50+2), choice.Normal) }
	for name, flow := range map[string]func(int) fair.Flow{"one client": of("heavy", 0), "ever new ones": newNames, "fifty": manyNames} {
		for _, takes := range []time.Duration{4 * ms, 80 * ms} {
			for _, expect := range []time.Duration{0, time.Microsecond, takes, time.Hour} {
				heavy := &stream{flow: flow, takes: takes, every: takes / workers / over, expect: expect}
				table := &stream{flow: of("quiet", 0), takes: ms, every: 100 * ms, expect: ms}
				client := &stream{flow: of("heavy", 1), takes: ms, every: 100 * ms, expect: ms}
				s := newServer(workers)
				s.run(4*time.Second, heavy, table, client)
				s.run(4*time.Second, heavy, table, client)
				busy := float64(time.Duration(heavy.done)*takes) / float64(4*time.Second*workers)
				if heavy.refused == 0 || busy < 0.95 || heavy.longest > time.Second {
					t.Errorf("%s of %v, said to take %v: workers were %.2f busy with %+v", name, takes, expect, busy, heavy)
				}
				if table.refused > 0 || table.longest > takes || client.refused > 0 || client.longest > 2*takes {
					t.Errorf("%s of %v, said to take %v: another table had %+v, and another client %+v", name, takes, expect, table, client)
				}
				heavy.every *= 2 * over
				s.run(time.Second, heavy)
				if s.run(time.Second, heavy); heavy.refused > 0 {
					t.Errorf("%s of %v, said to take %v: %d are refused a second after the flood", name, takes, expect, heavy.refused)
				}
			}
		}
	}
}

func TestManyTablesThatFillAQueueTogetherAreRefused(t *testing.T) {
	var streams []*stream
	for table := range 20 {
		streams = append(streams, &stream{flow: of(fmt.Sprint(table), 0), takes: 2 * ms, every: 10 * ms})
	}
	s := newServer(1)
	s.run(4*time.Second, streams...)
	s.run(4*time.Second, streams...)
	for _, from := range streams {
		if from.done < 90 || from.longest > time.Second {
			t.Fatalf("with a share of 100: %+v", from)
		}
	}
}

func TestTheQueueIsBoundedThoughItNeverMoves(t *testing.T) {
	q := backlog.New[string](backlog.Config{Workers: 4, MaxWait: 500 * ms})
	for range 100_000 {
		q.Add(t0, request("heavy", 1, ms))
	}
	if _, accepted := q.Add(t0, request("other", 2, ms)); !accepted || q.Len() > 4+4096+1 {
		t.Errorf("it took %d, and then another table's: %v", q.Len(), accepted)
	}
}

func TestAStuckQueueRefusesTheTableThatFillsItAndNoOther(t *testing.T) {
	for _, each := range []time.Duration{ms, 2 * time.Second} {
		q, now := backlog.New[string](backlog.Config{Workers: 4, MaxWait: 500 * ms}), t0
		// As fast as the workers could take the shorter ones. MaxWait is then 2,000 of them.
		for range 5000 {
			now = now.Add(ms / 4)
			q.Add(now, request("heavy", 1, each))
		}
		heavy := q.Len()
		if _, accepted := q.Add(now, request("other", 2, ms)); !accepted || heavy <= 4 || heavy > 2004 {
			t.Errorf("of requests of %v it took %d, and then another table's: %v", each, heavy, accepted)
		}
	}
}

func TestAHangLeavesNothingThatRefusesALaterQuery(t *testing.T) {
	q, now := backlog.New[string](backlog.Config{Workers: 16, MaxWait: 500 * ms}), t0
	for range 50 {
		hung := request("", 0, 10*ms)
		q.Add(now, hung)
		now = now.Add(5 * time.Second)
		q.Remove(now, hung, false)
	}
	for piece := range 24 {
		if _, accepted := q.Add(now, request("", 0, 10*ms)); !accepted {
			t.Fatalf("piece %d of one query was refused", piece)
		}
	}
}

func TestLongRequestsLeaveAWorkerOnlyWhileAnotherTableIsAbout(t *testing.T) {
	long := &stream{flow: of("long", 0), takes: 2 * time.Second, every: 100 * ms}
	short := &stream{flow: of("short", 0), takes: ms, every: 700 * ms}
	s := newServer(4)
	s.run(5*time.Second, long, short)
	if s.run(10*time.Second, long, short); short.refused > 0 || short.longest > ms || long.done < 15 {
		t.Errorf("side by side: %+v and %+v", short, long)
	}
	s.run(12*time.Second, long)
	if s.run(10*time.Second, long); long.done < 20 {
		t.Errorf("alone again: %+v", long)
	}
}

func TestAQueueInsideAnEngineShowsInThePaceOnlyWhileItLasts(t *testing.T) {
	q, now := backlog.New[string](backlog.Config{Workers: 16, Measure: true}), t0
	var items []*item
	for i := range 10 {
		items = append(items, request("", 0, 10*ms))
		q.Add(now, items[i])
	}
	filled := q.Load(now).Pace
	for _, it := range items {
		now = now.Add(10 * ms)
		q.Remove(now, it, true)
	}
	if drained := q.Load(now).Pace; filled < 5 || drained > 1.2 {
		t.Errorf("the pace was %v with ten requests, and %v once one slot had served them", filled, drained)
	}
}

func TestTheWaitOfAStuckServerGrows(t *testing.T) {
	q := backlog.New[string](backlog.Config{Workers: 1})
	q.Add(t0, request("", 0, ms))
	if wait := q.Load(t0.Add(time.Second)).Wait; wait < 400*ms {
		t.Fatalf("after a second it is %v", wait)
	}
}

func TestThePaceFollowsCancelledRequestsUpAndOneGoodTryBringsItBack(t *testing.T) {
	q, now := backlog.New[string](backlog.Config{Workers: 1}), t0
	run := func(took time.Duration, finished bool) float32 {
		it := request("", 0, ms)
		q.Add(now, it)
		now = now.Add(took)
		return q.Remove(now, it, finished).Pace
	}
	if pace := run(0, false); pace != 1 {
		t.Fatalf("a request that was cancelled at once made the pace %v", pace)
	}
	for range 50 {
		run(time.Second, false)
	}
	if pace := q.Load(now).Pace; pace < choice.MostPace {
		t.Fatalf("a stuck engine has a pace of %v", pace)
	}
	now = now.Add(10 * time.Second)
	if pace := run(ms, true); pace > 1.2 {
		t.Fatalf("it has recovered, but has a pace of %v", pace)
	}
}

func TestNoRequestIsLostAndNoWorkerIdlesWhateverRoutersSay(t *testing.T) {
	anyTime := rapid.Map(rapid.Int64(), func(n int64) time.Duration { return time.Duration(n) })
	rapid.Check(t, func(t *rapid.T) {
		workers, now := rapid.IntRange(1, 4).Draw(t, "workers"), t0
		q := backlog.New[string](backlog.Config{Workers: workers, MaxWait: 500 * ms})
		var inHand []*item
		tables, hadLong := map[uint64]bool{}, map[uint64]bool{} // of all requests so far
		started := map[*item]time.Time{}
		t.Repeat(map[string]func(*rapid.T){
			"evict": func(t *rapid.T) {
				it := q.Evict(now)
				if it == nil {
					t.Skip()
				}
				if !slices.ContainsFunc(inHand, func(older *item) bool { return older != it && older.Running() && !started[older].After(started[it]) }) {
					t.Fatal("the oldest request was evicted")
				}
				q.Requeue(now, it)
				delete(started, it)
				for q.Next(now) != nil {
				}
			},
			"add": func(t *rapid.T) {
				it := request("", rapid.Uint32Range(0, 3).Draw(t, "flow"), anyTime.Draw(t, "expect"))
				it.Yield = anyTime.Draw(t, "yield")
				if _, accepted := q.Add(now, it); accepted {
					inHand = append(inHand, it)
				}
				tables[it.Flow.Table] = true
				for q.Next(now) != nil {
				}
			},
			"remove": func(t *rapid.T) {
				if len(inHand) == 0 {
					t.Skip()
				}
				i := rapid.IntRange(0, len(inHand)-1).Draw(t, "which")
				q.Remove(now, inHand[i], rapid.Bool().Draw(t, "finished"))
				inHand = slices.Delete(inHand, i, i+1)
				for q.Next(now) != nil {
				}
			},
			"wait": func(t *rapid.T) { now = now.Add(time.Duration(rapid.Int64Range(0, int64(time.Minute)).Draw(t, "for"))) },
			"": func(t *rapid.T) {
				running, load := 0, q.Load(now)
				for _, it := range inHand {
					if it.Running() {
						running++
						started[it] = cmp.Or(started[it], now)
						hadLong[it.Flow.Table] = hadLong[it.Flow.Table] || now.Sub(started[it]) > 100*ms
					}
				}
				sound := load.Wait >= 0 && load.UsualWait >= 0 && load.Pace > 0 && load.Busy >= 0 && load.Busy <= 1
				// The last worker is left free only by long requests, and only if there has been another table.
				leavesRoom := running > 0 && running == workers-1 && len(tables) > 1 && !slices.ContainsFunc(inHand, func(it *item) bool {
					return !it.Running() && !hadLong[it.Flow.Table]
				})
				if !sound || load.Requests != len(inHand) || running != min(len(inHand), workers) && !leavesRoom {
					t.Fatalf("%d of %d run: %+v", running, len(inHand), load)
				}
			},
		})
	})
}

// A router takes a refusal by every replica for an overload, and a pause is not one.
func TestAServerThatWakesFromAPauseIsNotFull(t *testing.T) {
	q := backlog.New[string](backlog.Config{Workers: 1, MaxWait: 500 * ms})
	q.Add(t0, request("paused", 1, ms))
	if wait, accepted := q.Add(t0.Add(3*time.Second), request("next", 1, ms)); !accepted || wait < time.Second {
		t.Fatalf("accepted: %v, with a wait of %v; want it taken, and the router warned", accepted, wait)
	}
}

func TestAFewRequestsBehindStalledOnesAreNotRefusedAndManyAre(t *testing.T) {
	q := backlog.New[string](backlog.Config{Workers: 4, MaxWait: 500 * ms})
	for range 5 {
		q.Add(t0, request("", 0, ms))
	}
	for range 1000 {
		q.Add(t0.Add(3*time.Second), request("", 0, ms))
	}
	if q.Len() != 12 {
		t.Errorf("it has %d requests, want 4 running and 8 waiting", q.Len())
	}
}

func TestTheIdleTimeBeforeABurstIsNoPartOfItsWait(t *testing.T) {
	q, running := backlog.New[string](backlog.Config{Workers: 1, MaxWait: 500 * ms}), request("", 0, ms)
	q.Add(t0, running)
	for range 100 {
		q.Add(t0, request("", 0, ms))
	}
	for waited := 10 * ms; waited <= 300*ms; waited += 10 * ms {
		q.Remove(t0.Add(waited), running, true)
		running = q.Next(t0.Add(waited))
		if _, accepted := q.Add(t0.Add(waited), request("", 0, ms)); accepted != (waited <= 250*ms) {
			t.Fatalf("when the oldest had waited %v, accepted: %v", waited, accepted)
		}
	}
}
