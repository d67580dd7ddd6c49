package plan_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tidemark/tidemark/bounds"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

type timedRow struct{ time, value int64 }

// timedTables makes "history", "live" and "both", which joins them, and returns each segment's rows.
func timedTables(r *rand.Rand) (*placement.Snapshot, map[placement.SegmentID][]timedRow) {
	rows := map[placement.SegmentID][]timedRow{}
	d := &placement.Delta{Servers: []placement.Server{{Name: "s", Alive: true}}}
	longest := []int64{1, 10, 300}[r.IntN(3)]
	for _, name := range []string{"history", "live"} {
		td := placement.TableDelta{Name: name}
		for range 1 + r.IntN(400) {
			id, start, least := placement.SegmentID(len(rows)+1), r.Int64N(1000)-200, r.Int64N(50)
			s := placement.Segment{ID: id, Name: fmt.Sprint(id), Start: start, End: start + 1 + r.Int64N(longest), Partition: r.Int32N(3), Online: []placement.ServerID{0}}
			for range 1 + r.IntN(8) {
				rows[id] = append(rows[id], timedRow{s.Start + r.Int64N(s.End-s.Start), least + r.Int64N(10)})
			}
			s.Rows = int64(len(rows[id]) * r.IntN(3)) // The count is only a guide.
			switch r.IntN(100) {
			case 0:
				s.Growing, s.Start, s.End = true, placement.NoStart, placement.NoEnd
			case 1:
				s.End = placement.NoEnd
			default:
				s.Bounds = testkit.Must(bounds.NewSet("value", []bounds.Range{bounds.Numbers(float64(least), float64(least+9))}))
			}
			td.Put = append(td.Put, s)
		}
		d.Tables = append(d.Tables, td)
	}
	d.Tables = append(d.Tables, placement.TableDelta{Name: "both", Settings: placement.Attrs{
		"history_table": "history", "live_table": "live", "handover": "time", "boundary": fmt.Sprint(r.IntN(1000) - 200),
	}})
	return testkit.Must(placement.Empty(0).Seal(d)), rows
}

func TestStoppingEarlyAndPruningChangeNoAnswer(t *testing.T) {
	byTries, pruned := map[int]int{}, 0
	for seed := range uint64(60) {
		r := rand.New(rand.NewPCG(seed, 1))
		s, rows := timedTables(r)
		for range 100 {
			q := plan.Query{Table: []string{"history", "both"}[r.IntN(2)], Start: placement.NoStart, End: placement.NoEnd}
			if r.IntN(2) == 0 {
				q.Start, q.End = r.Int64N(300)-200, 400+r.Int64N(500)
			}
			least, most, keepsToRange := r.Int64N(30), 30+r.Int64N(30), q.Table == "both" || r.IntN(2) == 0
			n := plan.Narrowing{First: plan.First{Rows: 1 + r.Int64N(30), Oldest: r.IntN(2) == 0}}
			var p plan.Plan
			run := func(try plan.Query) (times []int64) {
				if err := new(plan.Planner).Plan(s, try, &p); err != nil {
					t.Fatal(err)
				}
				halves := p.Halves
				if q.Table != "both" {
					halves = []plan.Half{{Start: try.Start, End: try.End, Plan: &p}}
				}
				for _, half := range halves {
					for _, a := range half.Plan.Assignments {
						for _, id := range a.IDs {
							for _, row := range rows[id] {
								if row.value >= least && row.value <= most && (!keepsToRange || row.time >= half.Start && row.time < half.End) {
									times = append(times, row.time)
								}
							}
						}
					}
				}
				if slices.Sort(times); !n.Oldest {
					slices.Reverse(times)
				}
				// Rows that tie with the last are kept, since any of them may be the one that a full order picks.
				end := min(len(times), int(n.Rows))
				for end < len(times) && times[end] == times[end-1] {
					end++
				}
				return times[:end]
			}
			want, segments := run(q), p.Matched
			q.Where = []bounds.Condition{bounds.Where("value", bounds.Numbers(float64(least), float64(most)))}[:r.IntN(2)]
			for tries := 1; ; tries++ {
				try, unread, err := new(plan.Planner).Narrow(s, q, &n, &p)
				got, last := run(try), int64(placement.NoStart)
				if len(got) > 0 {
					last = got[len(got)-1]
				}
				if err != nil || tries > 3 || p.Matched+p.RuledOut+unread != segments {
					t.Fatalf("seed %d, try %d: %d read, %d ruled out and %d unread of %d: %v", seed, tries, p.Matched, p.RuledOut, unread, segments, err)
				}
				if unread > 0 && !n.Enough(time.UnixMilli(0), min(int64(len(got)), n.Rows), last) {
					continue
				}
				if !slices.Equal(got, want) {
					t.Fatalf("seed %d, %+v as %+v: got %v, want %v", seed, n, try, got, want)
				}
				byTries[min(unread, 1)*tries]++
				pruned += min(p.RuledOut, 1)
				break
			}
		}
	}
	if min(byTries[0], byTries[1], byTries[2], pruned) < 300 {
		t.Errorf("some way to end is hardly tested: %v, and %d pruned", byTries, pruned)
	}
}

func TestATimeInAnotherUnitProvesNothing(t *testing.T) {
	now := time.UnixMilli(1_800_000_000_000)
	td := placement.TableDelta{Name: "t"}
	for i := range int64(100) {
		start := now.UnixMilli() - 1000*i
		td.Put = append(td.Put, placement.Segment{ID: uint64(i), Name: fmt.Sprint(i), Start: start, End: start + 1000, Rows: 10})
	}
	s := testkit.Must(placement.Empty(0).Seal(&placement.Delta{Tables: []placement.TableDelta{td}}))
	for _, oldest := range []bool{false, true} {
		for _, last := range []int64{now.UnixMicro(), now.Unix(), placement.NoStart} {
			n := plan.Narrowing{First: plan.First{Rows: 5, Oldest: oldest}}
			narrow := func() int {
				_, unread, _ := new(plan.Planner).Narrow(s, plan.Query{Table: "t"}, &n, new(plan.Plan))
				return unread
			}
			if narrow() != 99 || n.Enough(now, 5, last) || narrow() != 0 {
				t.Errorf("oldest %v: after a last row at %d, the query does not read everything", oldest, last)
			}
		}
	}
}
