package scatter_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"pgregory.net/rapid"

	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
	"github.com/tidemark/tidemark/scatter"
)

type ids = []placement.SegmentID

var all = scatter.Query{Query: plan.Query{Table: "events"}}

// driver runs a query by hand. A result is the ids that the server covered.
type driver struct {
	*scatter.Run[ids]
	t   rapid.TB
	now time.Time
}

func newDriver(t rapid.TB, m *memory, cfg scatter.Config) *driver {
	return &driver{Run: scatter.NewRun[ids](scatter.New(m, cfg)), t: t, now: time.Unix(1, 0)}
}

func start(t rapid.TB, m *memory, q scatter.Query) *driver {
	return newDriver(t, m, scatter.Config{}).ask(q)
}

func (d *driver) ask(q scatter.Query) *driver {
	d.t.Helper()
	if err := d.Start(d.now, q); err != nil {
		d.t.Fatal(err)
	}
	return d
}

func (d *driver) requests() (out []scatter.Request) {
	for request, ok := d.Next(d.now); ok; request, ok = d.Next(d.now) {
		request.IDs = slices.Clone(request.IDs)
		out = append(out, request)
	}
	return out
}

func (d *driver) one() scatter.Request {
	d.t.Helper()
	requests := d.requests()
	if len(requests) != 1 {
		d.t.Fatalf("got requests %+v, want one", requests)
	}
	return requests[0]
}

func (d *driver) reply(request scatter.Request, lacks ...placement.SegmentID) {
	held := slices.DeleteFunc(slices.Clone(request.IDs), func(id uint64) bool { return slices.Contains(lacks, id) })
	d.Reply(d.now, request.Ticket, held, lacks)
}

func (d *driver) sleep() {
	d.now = d.Wake()
	d.Tick(d.now)
}

func (d *driver) covered() (out ids) {
	for result := range d.Results() {
		out = append(out, result...)
	}
	slices.Sort(out)
	return out
}

func (d *driver) want(status scatter.Status, reason scatter.Reason, version uint64, covered ...placement.SegmentID) scatter.Outcome {
	d.t.Helper()
	if !d.Done() {
		d.t.Fatal("the query is not done")
	}
	o := d.Outcome()
	if o.Status != status || o.Reason != reason || o.Version != version || !slices.Equal(d.covered(), covered) {
		d.t.Fatalf("got %+v covering %v, want %s %q at version %d covering %v", o, d.covered(), status, reason, version, covered)
	}
	return o
}

// Whatever the servers do and in whatever order, the results and the missing
// segments partition the match, on one version and on its online replicas.
func TestEverySegmentIsCountedOnceOrNamed(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m, count := new(memory), rapid.IntRange(1, 30).Draw(t, "segments")
		shuffle := func() {
			var segments []placement.Segment
			for id := range uint64(count) {
				online := rapid.SliceOfNDistinct(rapid.Map(rapid.IntRange(0, 7), func(i int) placement.ServerID { return placement.ServerID(i) }), 0, 4, rapid.ID).Draw(t, "online")
				slices.Sort(online)
				segments = append(segments, segment(id+1, online...))
			}
			m.put(segments...)
		}
		shuffle()
		q := all
		q.AllowPartial = true
		d := newDriver(t, m, scatter.Config{MaxSegments: rapid.IntRange(1, 30).Draw(t, "most")}).ask(q)

		var out []scatter.Request
		replied := map[uint64]uint64{} // The latest version on which each id had a reply.
		for !d.Done() {
			for _, request := range d.requests() {
				for _, id := range request.IDs {
					if s, _ := request.Snapshot.Table("events").Lookup(fmt.Sprint("seg-", id)); !slices.Contains(s.Online, request.Server) {
						t.Fatalf("segment %d went to server %d, but is online on %v", id, request.Server, s.Online)
					}
				}
				out = append(out, request)
			}
			event := rapid.IntRange(0, 9).Draw(t, "event")
			if event < 2 || len(out) == 0 {
				d.sleep()
				continue
			}
			// Requests stay in the list, so events also come twice and too late.
			request := rapid.SampledFrom(out).Draw(t, "request")
			switch event {
			case 2:
				shuffle()
			case 3:
				d.Fail(d.now, request.Ticket)
			case 4:
				d.reply(request, rapid.SliceOfDistinct(rapid.SampledFrom(request.IDs), rapid.ID).Draw(t, "lacks")...)
			default:
				d.reply(request)
			}
			for _, id := range request.IDs {
				replied[id] = max(replied[id], request.Snapshot.Version())
			}
		}

		o, accounted := d.Outcome(), d.covered()
		for _, id := range accounted {
			if replied[id] != o.Version {
				t.Fatalf("segment %d counts on version %d, but its reply was for %d", id, o.Version, replied[id])
			}
		}
		for _, missing := range o.Missing.Segments {
			s, _ := d.Snapshot().Table("events").Lookup(missing.Name)
			accounted = append(accounted, s.ID)
		}
		slices.Sort(accounted)
		if len(accounted) != count || len(slices.Compact(accounted)) != count || o.Missing.Count != len(o.Missing.Segments) {
			t.Fatalf("%d segments became %v and %+v", count, d.covered(), o.Missing)
		}
		if (o.Status == scatter.Complete) != (o.Missing.Count == 0) {
			t.Fatalf("%s with %d missing", o.Status, o.Missing.Count)
		}
	})
}

// One replica that works is enough, whatever the others do.
func TestOneWorkingReplicaMakesACompleteAnswer(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		good := placement.ServerID(rapid.IntRange(0, 3).Draw(t, "good"))
		behaviour := rapid.SliceOfN(rapid.IntRange(0, 2), 4, 4).Draw(t, "behaviour")
		cfg := scatter.Config{HedgeShare: rapid.SampledFrom([]float64{-1, 0}).Draw(t, "share")}
		d := newDriver(t, source(segment(1, 0, 1, 2, 3), segment(2, 0, 1, 2, 3)), cfg).ask(all)
		for !d.Done() {
			requests := d.requests()
			if len(requests) == 0 {
				d.sleep()
			}
			for _, request := range requests {
				switch {
				case request.Server == good:
					d.reply(request)
				case behaviour[request.Server] == 0:
					d.Fail(d.now, request.Ticket)
				case behaviour[request.Server] == 1:
					d.reply(request, request.IDs[0])
				}
			}
		}
		d.want(scatter.Complete, "", 1, 1, 2)
	})
}

func TestAServerThatWasOutrunSitsOutThenReturns(t *testing.T) {
	d := start(t, source(segment(1, 0, 1)), all)
	slow := d.one()
	d.sleep()
	hedge := d.one()
	d.reply(hedge)
	d.reply(slow)
	if o := d.want(scatter.Complete, "", 1, 1); o.Effort != (scatter.Effort{Requests: 2, Hedges: 1}) {
		t.Fatalf("effort %+v", o.Effort)
	}
	used := func() bool {
		for range 200 {
			if d.ask(all).one().Server == slow.Server {
				return true
			}
		}
		return false
	}
	if used() {
		t.Fatal("the slow server was asked again at once")
	}
	if d.now = d.now.Add(time.Second); !used() {
		t.Fatal("the slow server never came back")
	}
}

func TestOneQueryAtATimeTriesAServerAfterItsRest(t *testing.T) {
	c, now := scatter.New(source(segment(1, 0, 1)), scatter.Config{}), time.Unix(1, 0)
	begin := func() (*driver, scatter.Request) {
		d := (&driver{Run: scatter.NewRun[ids](c), t: t, now: now}).ask(all)
		return d, d.one()
	}
	d, broken := begin()
	d.Fail(now, broken.Ticket)
	var answer func()
	tries := func() (n int) {
		for range 200 {
			if d, request := begin(); request.Server == broken.Server {
				n, answer = n+1, func() { d.reply(request) }
			}
		}
		return n
	}
	for range 3 {
		if now = now.Add(time.Second); tries() != 1 {
			t.Fatal("a server that has not replied since its rest was not asked exactly once")
		}
	}
	if answer(); tries() < 50 {
		t.Fatal("the server replied, but did not get its share back")
	}
}

// One request in 25 is late, and each takes two to hedge: 8%, without a budget.
func TestHedgesStayWithinTheirShare(t *testing.T) {
	d := newDriver(t, source(segment(1, 0, 1), segment(2, 0, 2)), scatter.Config{})
	const queries = 40_000
	hedges := 0
	for i := range queries {
		first := d.ask(all).one()
		if i%25 == 0 {
			d.sleep()
			hedges += len(d.requests())
		}
		d.reply(first)
	}
	if hedges == 0 || hedges > queries*5/100 {
		t.Fatalf("%d hedges for %d requests", hedges, queries)
	}
}

func TestAnIncompleteAnswerIsRefusedUnlessAllowed(t *testing.T) {
	m := source(segment(1, 0), segment(2), segment(3, 1), segment(4, 2), segment(5, 3))
	if d := start(t, m, all); d.want(scatter.Refused, scatter.Incomplete, 1).Missing.Count != 1 {
		t.Fatalf("got %+v", d.Outcome())
	}
	q := all
	q.AllowPartial = true
	d := start(t, m, q)
	for ; !d.Done(); d.sleep() {
		for _, request := range d.requests() {
			switch request.Server {
			case 0:
				d.reply(request)
			case 1:
				d.reply(request, 3)
			case 2:
				d.Fail(d.now, request.Ticket)
			}
		}
	}
	got := map[string]scatter.Reason{}
	for _, missing := range d.want(scatter.Partial, "", 1, 1).Missing.Segments {
		got[missing.Name] = missing.Reason
	}
	want := map[string]scatter.Reason{"seg-2": scatter.NoReplica, "seg-3": scatter.NotHeld, "seg-4": scatter.ServerFailed, "seg-5": scatter.Timeout}
	if diff := cmp.Diff(want, got); diff != "" {
		t.Fatal(diff)
	}
}

func TestAReplyThatLacksWhatWasNotAskedIsNotCounted(t *testing.T) {
	for _, lacks := range []ids{{9}, {1, 1}} {
		d := start(t, source(segment(1, 0, 1), segment(2, 0, 1)), all)
		d.reply(d.one(), lacks...)
		d.reply(d.one())
		d.want(scatter.Complete, "", 1, 1, 2)
	}
}

func TestAHeldQueryStartsAgainOnTheNewerVersionAndKeepsNothing(t *testing.T) {
	m := source(segment(1, 0), segment(2, 1))
	d := start(t, m, all)
	held := d.requests()
	m.commit(placement.TableDelta{Remove: []string{"seg-1", "seg-2"}, Put: []placement.Segment{segment(3, 2)}})
	d.reply(held[0])
	d.reply(held[1], held[1].IDs...)
	d.reply(d.one())
	d.want(scatter.Complete, "", 2, 3)
	if diff := cmp.Diff(map[string][]string{"s2": {"seg-3"}}, d.Explain()); diff != "" {
		t.Fatal(diff)
	}
}

func TestAStrictPartitionIsNeverReadFromTwoServers(t *testing.T) {
	m := new(memory).commit(placement.TableDelta{
		Settings: placement.Attrs{plan.SettingPolicy: plan.StrictGroups},
		Put:      []placement.Segment{segment(1, 0, 1), segment(2, 0, 1)},
	})
	d := newDriver(t, m, scatter.Config{MaxSegments: 1}).ask(all)
	d.reply(d.one(), 2)
	d.reply(d.one())
	if o := d.want(scatter.Complete, "", 1, 1, 2); o.Servers != 1 {
		t.Fatalf("read from %d servers", o.Servers)
	}
}

func TestStalenessIsJudgedLastAndByThePinnedView(t *testing.T) {
	m := source(segment(1, 0))
	d := start(t, m, all)
	d.reply(d.one())
	m.head().age = 12 * time.Second
	m.put(segment(2, 0)) // The feed is fresh again, but not on the answer's version.
	if o := d.want(scatter.Complete, "", 1, 1); !o.Stale || o.Age != 12*time.Second {
		t.Fatalf("got %+v", o)
	}
}

func TestMaxAgeHoldsAtBothEndsOfAQuery(t *testing.T) {
	m, q := source(segment(1, 0)), all
	q.MaxAge = time.Second
	d := start(t, m, q)
	d.reply(d.one())
	m.head().age = 2 * time.Second
	if o := d.Outcome(); o.Status != scatter.Refused || o.Reason != scatter.TooOld {
		t.Fatalf("got %+v", o)
	}
	d.ask(q).want(scatter.Refused, scatter.TooOld, 1)
}

func TestMinVersionWaitsWithinTheTimeout(t *testing.T) {
	m, q := source(segment(1, 0)), all
	q.MinVersion = 2
	d := start(t, m, q)
	for !d.Done() {
		d.sleep()
	}
	d.want(scatter.Refused, scatter.Behind, 1)

	d.ask(q).sleep()
	m.put(segment(2, 0))
	d.sleep()
	d.reply(d.one())
	d.want(scatter.Complete, "", 2, 1, 2)
}

func TestNothingIsAnsweredBeforeTheFeedHasCaughtUp(t *testing.T) {
	if o := start(t, new(memory), all).want(scatter.Refused, scatter.NotReady, 0); o.Versioned {
		t.Fatalf("got %+v", o)
	}
}

func TestARetryIsPlannedOnItsOwnVersion(t *testing.T) {
	m, q := source(segment(1, 0, 1), segment(2, 0, 1)).put(segment(1, 2)), all
	q.PlanOnly, q.Retry = true, &scatter.Retry{Version: 1, Segments: []string{"seg-1"}, Exclude: []string{"s0"}}
	d := start(t, m, q)
	d.want(scatter.Complete, "", 1)
	if got := d.Scratch.Assignments; len(got) != 1 || got[0].Server != 1 || !slices.Equal(got[0].IDs, ids{1}) {
		t.Fatalf("planned %+v, want segment 1 on server 1", got)
	}
	q.Retry = &scatter.Retry{Version: 7}
	for d.ask(q); !d.Done(); {
		d.sleep()
	}
	d.want(scatter.Refused, scatter.VersionGone, 2)
	// A router that is a little behind the one that made the first plan waits.
	q.Retry = &scatter.Retry{Version: 3}
	d.ask(q).sleep()
	m.put(segment(3, 0))
	d.sleep()
	d.want(scatter.Complete, "", 3)
	q.Retry = &scatter.Retry{Version: 1, Segments: []string{"nothing"}}
	if err := d.Start(d.now, q); !errors.Is(err, plan.ErrUnknownSegment) {
		t.Fatalf("got %v", err)
	}
}
