package plan_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

var wholeHybrid = plan.Query{Table: "h"}

// hybrid returns a snapshot in which "h" covers "old" and "new". Names are the same in both.
func hybrid(tb testing.TB, settings, oldSettings, newSettings placement.Attrs, old, live []placement.Segment) *placement.Snapshot {
	tb.Helper()
	joined := placement.Attrs{plan.SettingHistoryTable: "old", plan.SettingLiveTable: "new"}
	for key, value := range settings {
		joined[key] = value
	}
	live = slices.Clone(live)
	for i := range live {
		live[i].ID += 1 << 30
	}
	exists := func(a placement.Attrs) placement.Attrs {
		if a == nil {
			return placement.Attrs{}
		}
		return a
	}
	s, err := placement.Empty(0).Seal(&placement.Delta{Servers: upServers(3), Tables: []placement.TableDelta{
		{Name: "h", Settings: joined}, {Name: "new", Settings: exists(newSettings), Put: live}, {Name: "old", Settings: exists(oldSettings), Put: old},
	}})
	if err != nil {
		tb.Fatal(err)
	}
	return s
}

func halves(p *plan.Plan) (text string) {
	for _, h := range p.Halves {
		text += fmt.Sprintf("%s[%d,%d)=%d ", h.Table, h.Start, h.End, h.Plan.Matched)
	}
	return text
}

// Pinot reads the offline table up to and including its last value less a day, or an hour.
func TestTheBoundaryIsPinots(t *testing.T) {
	const hour, day, last = 3_600_000, 86_400_000, 20_000 * 86_400_000
	for _, c := range []struct {
		lag          string
		step, offset int64
	}{{"", day, day}, {"", hour, day}, {"", 1, day}, {"1h", hour, hour}, {"1h", 1000, hour}} {
		old := segments(1, on(0), func(_ int, s *placement.Segment) { s.End = last + c.step })
		s := hybrid(t, nil, nil, nil, old, segments(1, on(0)))
		got, err := plan.Boundary(placement.Attrs{plan.SettingBoundaryLag: c.lag}, s.Table("old"), s.Table("new"))
		if firstLive := last - c.offset + c.step; err != nil || got != firstLive {
			t.Errorf("%+v: got %d, %v; want %d", c, got, err, firstLive)
		}
	}
}

func TestEachMomentOfAHybridTableIsReadOnce(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		replicas := func(int) []serverID { return rapid.SampledFrom([][]serverID{{0, 1}, {1, 2}, {2}, nil}).Draw(r, "on") }
		olds, lag := rapid.IntRange(0, 30).Draw(r, "olds"), rapid.IntRange(0, 40).Draw(r, "lag")
		s := hybrid(t, placement.Attrs{plan.SettingBoundaryLag: fmt.Sprint(lag, "ms")}, nil, nil, segments(olds, replicas), segments(40, replicas))
		q := plan.Query{Table: "h", Start: rapid.Int64Range(0, 39).Draw(r, "start")}
		q.End = rapid.Int64Range(q.Start+1, 40).Draw(r, "end")
		var planner plan.Planner
		var p plan.Plan
		if err := planner.Plan(s, q, &p); err != nil {
			r.Fatal(err)
		}

		// Segment i of either table holds just moment i.
		var got, want []string
		var ids []segmentID
		note := func(id segmentID, name []byte) {
			got = append(got, fmt.Sprint(id >= 1<<30, string(name)))
			ids = append(ids, id)
		}
		for a, assignment := range p.Assignments {
			for i, id := range assignment.IDs {
				note(id, p.AppendName(nil, a, i))
			}
		}
		for i, m := range p.Missing {
			note(m.ID, p.AppendMissingName(nil, i))
		}
		for at := q.Start; at < q.End; at++ {
			want = append(want, fmt.Sprint(at >= int64(olds-lag), fmt.Sprint("s", at)))
		}
		slices.Sort(got)
		slices.Sort(want)
		if !slices.Equal(got, want) || p.Matched != len(want) {
			r.Fatalf("%s: got %v, want %v", halves(&p), got, want)
		}
		if _, err := plan.Names(s, q, ids); err != nil {
			r.Fatal(err)
		}
		if err := planner.Replan(s, q, ids[:1], nil, &p); err != nil || p.Matched != 1 {
			r.Fatalf("a retry of one matched %d: %v", p.Matched, err)
		}
		if err := planner.Replan(s, q, []segmentID{ids[0], 999}, nil, &p); !errors.Is(err, plan.ErrUnknownSegment) {
			r.Fatalf("a retry of a stranger gave %v", err)
		}
	})
}

func TestAHybridTableWithNoRightAnswerIsRefused(t *testing.T) {
	some := segments(4, on(0), func(i int, s *placement.Segment) { s.Partition = int32(i) })
	endless := segments(1, on(0), func(_ int, s *placement.Segment) { s.End = placement.NoEnd })
	fixed := placement.Attrs{plan.SettingBoundary: "4"}
	modulo := placement.Attrs{plan.SettingPartitionFunction: "modulo", plan.SettingPartitionCount: "4"}
	for name, c := range map[string]struct {
		s    *placement.Snapshot
		q    plan.Query
		want error
	}{
		"no ends":          {hybrid(t, nil, nil, nil, endless, some), wholeHybrid, plan.ErrBadQuery},
		"a half is gone":   {hybrid(t, placement.Attrs{plan.SettingLiveTable: "typo"}, nil, nil, some, some), wholeHybrid, plan.ErrUnknownTable},
		"nested":           {hybrid(t, fixed, placement.Attrs{plan.SettingHistoryTable: "h"}, nil, nil, some), wholeHybrid, plan.ErrBadQuery},
		"unlike schemes":   {hybrid(t, fixed, modulo, nil, some, some), plan.Query{Table: "h", Partitions: []int32{1}}, plan.ErrBadQuery},
		"keys, no scheme":  {hybrid(t, fixed, nil, nil, some, some), plan.Query{Table: "h", Keys: []string{"1"}}, plan.ErrBadQuery},
		"keys, one scheme": {hybrid(t, fixed, modulo, nil, some, some), plan.Query{Table: "h", Keys: []string{"1"}}, nil},
		"both count":       {hybrid(t, placement.Attrs{plan.SettingBoundary: "2"}, nil, nil, some, some), plan.Query{Table: "h", Limit: 3}, plan.ErrTooLarge},
	} {
		if err := new(plan.Planner).Plan(c.s, c.q, new(plan.Plan)); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", name, err, c.want)
		}
	}
}

// The tree has several levels, and open segments hide the ends of the others from its spans.
func TestTheBoundaryFollowsEachChangeAndPassesOverOpenSegments(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	old := segments(20_000, on(0), func(_ int, s *placement.Segment) {
		s.Partition, s.End = random.Int32N(8), s.Start+1+random.Int64N(50_000)
		if random.IntN(100) == 0 {
			s.End = placement.NoEnd
		}
	})
	s := hybrid(t, nil, nil, nil, slices.Clone(old), nil)
	closed := slices.DeleteFunc(old, func(s placement.Segment) bool { return s.End == placement.NoEnd })
	slices.SortFunc(closed, func(a, b placement.Segment) int { return int(b.End - a.End) })
	for _, latest := range closed[:200] {
		got, err := plan.Boundary(placement.Attrs{plan.SettingBoundaryLag: "0"}, s.Table("old"), s.Table("new"))
		if err != nil || got != latest.End {
			t.Fatalf("got %d, %v; want %d", got, err, latest.End)
		}
		s, err = s.Seal(&placement.Delta{Tables: []placement.TableDelta{{Name: "old", Remove: []string{latest.Name}}}})
		if err != nil {
			t.Fatal(err)
		}
	}
}

func TestTheLiveTablesStartFollowsEachChangeAndPassesOverTimelessSegments(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	live := segments(20_000, on(0), func(_ int, s *placement.Segment) {
		if s.Partition = random.Int32N(8); random.IntN(100) == 0 {
			s.Start, s.End = placement.NoStart, placement.NoEnd
		}
	})
	s := hybrid(t, nil, nil, nil, segments(1000, on(0)), live)
	for _, first := range slices.DeleteFunc(live, func(s placement.Segment) bool { return s.End == placement.NoEnd })[:200] {
		got, err := plan.Boundary(nil, s.Table("old"), s.Table("new"))
		if err != nil || got != first.Start {
			t.Fatalf("got %d, %v; want %d", got, err, first.Start)
		}
		s, err = s.Seal(&placement.Delta{Tables: []placement.TableDelta{{Name: "new", Remove: []string{first.Name}}}})
		if err != nil {
			t.Fatal(err)
		}
	}
}

func BenchmarkBoundary(b *testing.B) {
	for _, size := range []int{4000, 400_000, 4_000_000} {
		s := hybrid(b, nil, nil, nil, segments(size, on(0, 1), func(i int, s *placement.Segment) {
			s.Partition = int32(i % 32)
			if i%101 == 0 {
				s.End = placement.NoEnd
			}
		}), nil)
		s.Table("old").Lookup("s0") // A change needs the name index.
		find := func(s *placement.Snapshot) {
			if _, err := plan.Boundary(nil, s.Table("old"), s.Table("old")); err != nil {
				b.Fatal(err)
			}
		}
		b.Run(fmt.Sprintf("first/%d", size), func(b *testing.B) { // Only with -benchtime 1x.
			for b.Loop() {
				find(s)
			}
		})
		for _, asked := range []bool{false, true} {
			b.Run(fmt.Sprintf("change/%d/boundary=%v", size, asked), func(b *testing.B) {
				put := []placement.Segment{{ID: 1 << 40, Name: "newest", Start: 1 << 30, End: 1<<30 + 1, Online: []serverID{0}}}
				for b.Loop() {
					next, err := s.Seal(&placement.Delta{Tables: []placement.TableDelta{{Name: "old", Put: put}}})
					if err != nil {
						b.Fatal(err)
					}
					if asked {
						find(next)
					}
				}
			})
		}
	}
}

func TestTheHistoryIsReadUntilTheLiveTableStarts(t *testing.T) {
	const none, endless = placement.NoStart, placement.NoEnd
	for name, c := range map[string]struct {
		live [][2]int64
		want string
	}{
		"before the lag":            {[][2]int64{{50, 200}}, "old[0,70)=1 new[70,999)=1 "},
		"within the lag":            {[][2]int64{{90, 200}, {80, 200}}, "old[0,80)=1 new[80,999)=2 "},
		"after the history":         {[][2]int64{{150, endless}}, "old[0,100)=1 new[100,999)=1 "},
		"not yet":                   {nil, "old[0,100)=1 new[100,999)=0 "},
		"beside a timeless segment": {[][2]int64{{none, endless}, {80, 200}}, "old[0,80)=1 new[80,999)=2 "},
		"at no known time":          {[][2]int64{{none, endless}}, "old[0,70)=1 new[70,999)=1 "},
		"with no lower bound":       {[][2]int64{{none, 80}, {80, 200}}, "old[0,70)=1 new[70,999)=2 "},
	} {
		old := segments(1, on(0), func(_ int, s *placement.Segment) { s.End = 100 })
		live := segments(len(c.live), on(0), func(i int, s *placement.Segment) { s.Start, s.End = c.live[i][0], c.live[i][1] })
		s := hybrid(t, placement.Attrs{plan.SettingBoundaryLag: "30ms"}, nil, nil, old, live)
		var p plan.Plan
		if err := new(plan.Planner).Plan(s, plan.Query{Table: "h", End: 999}, &p); err != nil || halves(&p) != c.want {
			t.Errorf("%s: got %s%v, want %s", name, halves(&p), err, c.want)
		}
	}
}

func TestAStreamThatHasJustBegunHidesNoneOfTheHistory(t *testing.T) {
	live := segments(2, on(0), func(_ int, s *placement.Segment) {
		s.Growing, s.Start, s.End = true, placement.NoStart, placement.NoEnd
	})
	s := hybrid(t, nil, nil, nil, segments(1000, on(0)), live)
	if got, err := plan.Boundary(nil, s.Table("old"), s.Table("new")); err != nil || got != 1000 {
		t.Errorf("got %d, %v; want the history's end", got, err)
	}
}
