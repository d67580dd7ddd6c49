package scatter_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
	"github.com/tidemark/tidemark/scatter"
)

// layout is a table drawn at random. If it is hybrid, the first half of its segments are history.
type layout struct {
	*memory
	count                int
	strict, east, hybrid bool // of a hybrid table, only the live half is strict
}

func drawLayout(t *rapid.T) *layout {
	return &layout{
		memory: zoned(), count: rapid.IntRange(40, 100).Draw(t, "segments"),
		strict: rapid.IntRange(0, 3).Draw(t, "strict") == 0, east: rapid.Bool().Draw(t, "east"), hybrid: rapid.Bool().Draw(t, "hybrid"),
	}
}

func (l *layout) tableOf(id placement.SegmentID) string {
	switch {
	case !l.hybrid:
		return "events"
	case int(id) <= l.count/2:
		return "history"
	}
	return "live"
}

// partitionOf is the partition that a segment must be read with, if it is strict.
func (l *layout) partitionOf(id placement.SegmentID) (partition int32, strict bool) {
	return int32(id % 3), l.strict && l.tableOf(id) != "history"
}

// place publishes a version in which each partition has the replicas that online gives.
func (l *layout) place(online func() []placement.ServerID) {
	replicas := [][]placement.ServerID{online(), online(), online()}
	var delta placement.Delta
	if l.hybrid {
		delta.Tables = append(delta.Tables, placement.TableDelta{Name: "events", Settings: placement.Attrs{
			plan.SettingHistoryTable: "history", plan.SettingLiveTable: "live", plan.SettingBoundary: fmt.Sprint(l.count/2 + 1),
		}})
	}
	for _, id := range upTo(l.count) {
		partition, strict := l.partitionOf(id)
		if len(delta.Tables) == 0 || delta.Tables[len(delta.Tables)-1].Name != l.tableOf(id) {
			settings := placement.Attrs{}
			if strict {
				settings[plan.SettingPolicy] = plan.StrictGroups
			}
			if l.east {
				settings[plan.SettingRequireZone] = "east"
			}
			delta.Tables = append(delta.Tables, placement.TableDelta{Name: l.tableOf(id), Settings: settings})
		}
		s, table := segment(id, replicas[partition]...), &delta.Tables[len(delta.Tables)-1]
		s.Partition = partition
		table.Put = append(table.Put, s)
	}
	l.publish(l.head().snapshot, &delta)
}

// check holds one request to what every request must be.
func (l *layout) check(t *rapid.T, request scatter.Request) {
	if l.east && request.Server%2 != 0 {
		t.Fatalf("server %d is not in the required zone", request.Server)
	}
	for _, id := range request.IDs {
		s, found := request.Snapshot.Table(request.Table).Lookup(fmt.Sprint("seg-", id))
		if !found || !slices.Contains(s.Online, request.Server) {
			t.Fatalf("segment %d went to server %d as of table %s, but is online on %v", id, request.Server, request.Table, s.Online)
		}
		if l.hybrid && (s.Start < request.Start || s.Start >= request.End) {
			t.Fatalf("segment %d went with the range %d to %d", id, request.Start, request.End)
		}
	}
}

func drawServers(t *rapid.T, least int) []placement.ServerID {
	server := rapid.Map(rapid.IntRange(0, 7), func(i int) placement.ServerID { return placement.ServerID(i) })
	return slices.Sorted(slices.Values(rapid.SliceOfNDistinct(server, least, 4, rapid.ID).Draw(t, "online")))
}

// As TestEverySegmentIsCountedOnceOrNamed, with pieces, moves, full servers, errors, a spent
// budget, short timeouts, and tables that are strict, hybrid or bound to a zone.
func TestEverySegmentIsCountedOnceOrNamedThroughEveryEvent(t *testing.T) {
	var reached scatter.Effort
	pieces := 0
	rapid.Check(t, func(t *rapid.T) {
		l := drawLayout(t)
		l.place(func() []placement.ServerID { return []placement.ServerID{0, 2} })
		f := newFleet(t, l.memory, scatter.Config{})
		if rapid.IntRange(0, 3).Draw(t, "costly") == 0 { // Its pieces are single segments.
			f.takes = costly
		}
		f.learn(l.count)
		if rapid.IntRange(0, 3).Draw(t, "debt") == 0 {
			f.spend()
		}
		for range 5 {
			effort, split := runAtRandom(t, l, f)
			reached.Hedges += effort.Hedges
			reached.Moves += effort.Moves
			reached.Retries += effort.Retries
			reached.Restarts += effort.Restarts
			pieces += split
		}
	})
	if min(reached.Hedges, reached.Moves, reached.Retries, reached.Restarts, pieces) == 0 {
		t.Errorf("the runs reached only %+v and %d pieces", reached, pieces)
	}
}

func runAtRandom(t *rapid.T, l *layout, f *fleet) (_ scatter.Effort, pieces int) {
	shuffle := func() { l.place(func() []placement.ServerID { return drawServers(t, 0) }) }
	shuffle()
	q := all
	q.AllowPartial, q.Timeout = true, rapid.SampledFrom([]time.Duration{3 * ms, 100 * ms, 5 * time.Second}).Draw(t, "timeout")
	var out []scatter.Request
	var early fates
	for f.ask(q); !f.Done(); {
		for _, request := range f.requests() {
			l.check(t, request)
			if !l.hybrid && request.Kind == scatter.First && slices.ContainsFunc(out, func(r scatter.Request) bool { return r.Server == request.Server }) {
				pieces++
			}
			out = append(out, request)
		}
		early.look(t, f, out)
		awaited := slices.DeleteFunc(slices.Clone(out), func(r scatter.Request) bool { return !f.Awaits(r.Ticket) })
		event := rapid.IntRange(0, 20).Draw(t, "event")
		if len(awaited) == 0 {
			if f.Wake().Sub(f.now) > 100*ms {
				t.Fatalf("nothing is under way, and nothing is due for %v", f.Wake().Sub(f.now))
			}
			f.sleep()
			continue
		}
		// Events also come twice and too late.
		if rapid.IntRange(0, 4).Draw(t, "late") == 4 {
			awaited = out
		}
		switch request := rapid.SampledFrom(awaited).Draw(t, "request"); event {
		case 1, 2:
			f.sleep()
		case 3, 4:
			f.now = f.Wake()
			f.beat(0, 1, 2, 3, 4, 5, 6, 7)
			f.Tick(f.now)
		case 5:
			shuffle()
		case 6:
			f.Fail(f.now, request.Ticket)
		case 7:
			f.Erred(f.now, request.Ticket)
		case 8:
			f.Full(f.now, request.Ticket)
		case 9, 10:
			f.Queued(f.now, request.Ticket, rapid.SampledFrom([]time.Duration{2 * ms, 200 * ms}).Draw(t, "wait"))
		case 11:
			f.c.Heard(f.now, request.Server, &scatter.Load{Wait: 50 * ms, UsualWait: 50 * ms, Pace: 3, Busy: 1, Workers: 1}, false)
		case 12:
			f.reply(request, rapid.SliceOfDistinct(rapid.SampledFrom(request.IDs), rapid.ID).Draw(t, "lacks")...)
		case 13:
			f.Unsplit(f.now)
		case 14:
			f.Broke(f.now, request.Ticket)
		default:
			f.answer(request, linear(0, len(request.IDs)))
		}
	}
	l.checkAnswer(t, f)
	early.look(t, f, out)
	return f.Outcome().Effort, pieces
}

func (l *layout) checkAnswer(t *rapid.T, f *fleet) {
	o, accounted := f.Outcome(), f.covered()
	if o.Status == scatter.Refused {
		if o.Reason != scatter.Overloaded || len(accounted) > 0 {
			t.Fatalf("%+v covers %v", o, accounted)
		}
		return
	}
	readIn := map[int32]*placement.SegmentID{} // each strict partition's result
	for result := range f.Results() {
		for _, id := range result {
			partition, strict := l.partitionOf(id)
			if strict && readIn[partition] != nil && readIn[partition] != &result[0] {
				t.Fatalf("partition %d is in two results", partition)
			} else if strict {
				readIn[partition] = &result[0]
			}
		}
	}
	for _, missing := range o.Missing.Segments {
		var id placement.SegmentID
		if _, err := fmt.Sscanf(missing.Name, "seg-%d", &id); err != nil || l.hybrid && missing.Table != l.tableOf(id) {
			t.Fatalf("missing %+v: %v", missing, err)
		}
		accounted = append(accounted, id)
	}
	slices.Sort(accounted)
	if !slices.Equal(accounted, upTo(l.count)) || o.Missing.Count != len(o.Missing.Segments) || (o.Status == scatter.Complete) != (o.Missing.Count == 0) {
		t.Fatalf("%d segments became %s %v and %+v", l.count, o.Status, f.covered(), o.Missing)
	}
}

// As TestOneWorkingReplicaMakesACompleteAnswer, with pieces and every way to let a query down.
func TestOneWorkingReplicaMakesACompleteAnswerThroughEveryEvent(t *testing.T) {
	behaviours := []string{"fails", "breaks", "errs", "lacks", "is silent", "is stuck", "is full", "queues for ever"}
	rapid.Check(t, func(t *rapid.T) {
		l := drawLayout(t)
		l.place(func() []placement.ServerID { return []placement.ServerID{0, 2, 4} })
		cfg := scatter.Config{HedgeShare: rapid.SampledFrom([]float64{-1, 0}).Draw(t, "share")}
		f := newFleet(t, l.memory, cfg).learn(l.count)
		behaviour := rapid.SliceOfN(rapid.SampledFrom(behaviours), 3, 3).Draw(t, "behaviour")
		good := &behaviour[rapid.IntRange(0, 2).Draw(t, "good")]
		*good = "works"
		if rapid.Bool().Draw(t, "old connection") {
			*good = "works on a new connection"
		}
		q := all
		q.Timeout = rapid.SampledFrom([]time.Duration{300 * ms, 5 * time.Second}).Draw(t, "timeout")
		for f.ask(q); !f.Done(); {
			requests := f.requests()
			if len(requests) == 0 {
				f.now = f.Wake()
				for i, does := range behaviour {
					if does != "is silent" {
						f.beat(placement.ServerID(2 * i))
					}
				}
				f.Tick(f.now)
			}
			for _, request := range requests {
				t.Logf("%v: %d segments of kind %d to one that %s", q.Timeout-request.Deadline.Sub(f.now), len(request.IDs), request.Kind, behaviour[request.Server/2])
				switch behaviour[request.Server/2] {
				case "works":
					f.answer(request, linear(0, len(request.IDs)))
				case "fails":
					f.Fail(f.now, request.Ticket)
				case "breaks":
					f.Broke(f.now, request.Ticket)
				case "works on a new connection":
					behaviour[request.Server/2] = "works"
					f.Broke(f.now, request.Ticket)
				case "errs":
					f.Erred(f.now, request.Ticket)
				case "lacks":
					f.reply(request, request.IDs[0])
				case "is full":
					f.Full(f.now, request.Ticket)
				case "queues for ever":
					f.Queued(f.now, request.Ticket, q.Timeout)
				}
			}
		}
		f.want(scatter.Complete, "", 2, upTo(l.count)...)
	})
}
