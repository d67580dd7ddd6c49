package choice_test

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"
	"unsafe"

	"pgregory.net/rapid"

	"github.com/tidemark/tidemark/internal/query/choice"
)

const ms = time.Millisecond

func near(t *testing.T, what string, got float32, want time.Duration, within float64) {
	t.Helper()
	if math.Abs(float64(got)/float64(want)-1) > within {
		t.Errorf("%s is %v, want %v", what, time.Duration(got), want)
	}
}

func TestBothTermsOfACostAreLearntFromNoisyTimes(t *testing.T) {
	table, random := new(choice.Tables).Of("t"), rand.New(rand.NewPCG(1, 2))
	for range 5000 {
		n := 1 << random.IntN(9)
		mean := 500*time.Microsecond + time.Duration(n)*50*time.Microsecond
		table.Learn(1, 0, n, time.Duration(float64(mean)*math.Exp(0.3*random.NormFloat64())))
	}
	cost := table.Cost(0)
	near(t, "a request", cost.Request, 500*time.Microsecond+choice.Handling, 0.2)
	near(t, "a segment", cost.Segment, 50*time.Microsecond, 0.2)
}

func TestACostThatWasAllFixedIsRightAgainAfterAFewRequests(t *testing.T) {
	table, now := new(choice.Tables).Of("t"), time.Hour
	ask := func(requests int, request, segment time.Duration) {
		for i := range requests {
			n := []int{4, 200, 30}[i%3]
			now += 200 * ms
			table.Learn(now, 0, n, request+time.Duration(n)*segment)
		}
	}
	ask(300, 3*ms, 0)
	ask(18, ms/2, 50*time.Microsecond)
	cost := table.Cost(0)
	near(t, "a request", cost.Request, ms/2+choice.Handling, 0.5)
	near(t, "a segment", cost.Segment, 50*time.Microsecond, 0.25)
}

func TestOneFreakHardlyMovesACostAndThreeInARowReplaceIt(t *testing.T) {
	table := new(choice.Tables).Of("t")
	estimate := func() float32 { return new(table.Cost(0)).Of(5) }
	for range 100 {
		table.Learn(1, 0, 5, 2*ms)
	}
	table.Learn(1, 0, 5, time.Second)
	near(t, "after one", estimate(), 2*ms, 0.15)
	table.Learn(1, 0, 5, time.Second)
	table.Learn(1, 0, 5, time.Second)
	near(t, "after three", estimate(), time.Second, 0.05)
}

func TestKindsAndTablesAreLearntApartAndNewOnesInherit(t *testing.T) {
	var tables choice.Tables
	fast, slow := tables.Of("fast"), tables.Of("slow")
	if cost := fast.Cost(0); cost.Known() {
		t.Fatalf("%+v from nothing", cost)
	}
	fast.Learn(1, 0, 5, 2*ms)
	near(t, "a new table", new(slow.Cost(0)).Of(5), 2*ms, 0.1)
	for kind := range uint64(1000) {
		fast.Learn(1, 0, 5, 2*ms)
		slow.Learn(1, 0, 5, time.Second)
		slow.Learn(1, 1, 5, 50*ms)
		slow.Learn(1, 2+kind, 5, 200*ms) // These never come back, and push out neither of those.
	}
	near(t, "the fast table", new(fast.Cost(0)).Of(5), 2*ms, 0.1)
	near(t, "one kind", new(slow.Cost(0)).Of(5), time.Second, 0.1)
	near(t, "another", new(slow.Cost(1)).Of(5), 50*ms, 0.1)
}

func TestQueriesThatDifferOnlyInNumbersAreOneKind(t *testing.T) {
	kind := func(text string) uint64 { return choice.KindOf([]byte(text)) }
	if kind("a > 1") != kind("a > 20931") || kind("a > 1") == kind("a < 1") {
		t.Fatal("wrong kinds")
	}
}

func TestEstimatesStayFiniteAndPositiveWhateverIsReported(t *testing.T) {
	anyFloat := rapid.Map(rapid.Uint32(), math.Float32frombits)
	anyFloat = rapid.OneOf(anyFloat, rapid.SampledFrom([]float32{float32(math.NaN()), float32(math.Inf(1)), -1.0 / 3, 1}))
	anyTime := rapid.Map(rapid.Int64(), func(n int64) time.Duration { return time.Duration(n) })
	rapid.Check(t, func(t *rapid.T) {
		table, server := new(choice.Tables).Of("t"), new(choice.Servers).Of(0)
		for range 50 {
			table.Learn(1, 0, rapid.IntRange(1, 1<<20).Draw(t, "segments"), anyTime.Draw(t, "ran"))
			server.Heard(1, &choice.Load{
				Wait: anyTime.Draw(t, "wait"),
				Pace: anyFloat.Draw(t, "pace"), Busy: anyFloat.Draw(t, "busy"), Workers: rapid.Int().Draw(t, "workers"),
			})
			cost, o := table.Cost(0), server.Outlook(ms, false)
			for _, x := range []float32{cost.Request, cost.Segment, cost.Usual, o.Pace, o.Wait + 1, float32(o.Workers) + 1} {
				if sound := x > 0 && x < 1e20; !sound {
					t.Fatalf("%+v, %+v", cost, o)
				}
			}
		}
	})
}

func TestAReportedWaitAndPaceFade(t *testing.T) {
	server := new(choice.Servers).Of(1000)
	server.Heard(time.Hour, &choice.Load{Wait: 30 * ms, Pace: 3, Workers: 4})
	near(t, "the wait after 100 ms", server.Outlook(time.Hour+100*ms, false).Wait, 30*ms, 0.01)
	near(t, "the wait after 1 s", server.Outlook(time.Hour+time.Second, false).Wait, 22500*time.Microsecond, 0.01)
	if pace := server.Outlook(time.Hour+time.Second, false).Pace; pace < 2.49 || pace > 2.51 {
		t.Errorf("the pace after 1 s is %v", pace)
	}
	if o := server.Outlook(time.Hour+2001*ms, false); o != (choice.Outlook{Pace: 1, Workers: 4}) {
		t.Errorf("after 2 s: %+v", o)
	}
	if size := unsafe.Sizeof(*server); size != 64 {
		t.Errorf("a Server has %d bytes, and so shares a cache line", size)
	}
}

func TestRestsDoubleUpToALimitAndEndWithAReply(t *testing.T) {
	server, now := new(choice.Servers).Of(0), time.Hour
	for _, rest := range []time.Duration{50, 100, 200, 400, 800, 1000, 1000} {
		server.Failed(now)
		server.Failed(now + ms) // The other requests in flight do not lengthen it.
		now += rest * ms
		if !server.Resting(now-ms) || server.Resting(now) {
			t.Fatalf("the rest is not %d ms", rest)
		}
	}
	if server.Replied(); server.Doubted() {
		t.Fatal("a rest outlasted a reply")
	}
}

func TestABudgetIsBoundedAndIsEarnedBack(t *testing.T) {
	var budget choice.Budget
	budget.Earn(1_000_000, 0.04)
	for _, step := range []struct {
		spend, earn int
		left        float32
	}{{100, 0, 0.5}, {100, 0, 0}, {0, 2500, 0.5}, {0, 5000, 1}} {
		budget.Spend(step.spend)
		budget.Earn(step.earn, 0.04)
		if budget.Left() != step.left {
			t.Fatalf("after %+v, %v is left", step, budget.Left())
		}
	}
}

func TestTransitSettlesNearThe95thPercentile(t *testing.T) {
	var tables choice.Tables
	var sum float32
	random := rand.New(rand.NewPCG(1, 2))
	for i := range 20_000 {
		tables.SawTransit(time.Duration(random.ExpFloat64() * float64(ms)))
		if i >= 10_000 {
			sum += float32(tables.Transit())
		}
	}
	near(t, "the estimate", sum/10_000, 3*ms, 0.1)
}
