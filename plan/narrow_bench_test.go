package plan_test

import (
	"fmt"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/tidemark/tidemark/bounds"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

// BenchmarkSkipping has 400,000 segments in 32 partitions, whose column has no bounds, rises with time, or is in no order.
func BenchmarkSkipping(b *testing.B) {
	const segments = 400_000
	for _, layout := range []string{"none", "sorted", "shuffled"} {
		d := &placement.Delta{Tables: []placement.TableDelta{{Name: "t"}}}
		for id := range placement.ServerID(96) {
			d.Servers = append(d.Servers, placement.Server{ID: id, Name: fmt.Sprint(id), Alive: true})
		}
		for i, place := range rand.New(rand.NewPCG(1, 2)).Perm(segments) {
			first, hour := placement.ServerID(i%32*3), int64(i/32)*3_600_000
			s := placement.Segment{
				ID: uint64(i), Name: fmt.Sprint("t__", i%32, "__", i/32), Start: hour, End: hour + 3_600_000, Partition: int32(i % 32), Rows: 1000,
				Online: []placement.ServerID{first, first + 1, first + 2},
			}
			if layout == "sorted" {
				place = i
			}
			if layout != "none" {
				s.Bounds = testkit.Must(bounds.NewSet("order_id", []bounds.Range{bounds.Numbers(float64(1000*place), float64(1000*place+999))}))
			}
			d.Tables[0].Put = append(d.Tables[0].Put, s)
		}
		s, all := testkit.Must(placement.Empty(0).Seal(d)), d.Tables[0].Put
		var planner plan.Planner
		var p plan.Plan
		whole := plan.Query{Table: "t"}
		thousandth := plan.Query{Table: "t", Where: []bounds.Condition{bounds.Where("order_id", bounds.Numbers(1e8, 1e8+segments))}}
		run := func(name string, step func()) {
			b.Run(layout+"/"+name, func(b *testing.B) {
				for b.Loop() {
					step()
				}
				b.ReportMetric(float64(testkit.Must(s.WriteTo(io.Discard)))/segments, "bytes/segment")
			})
		}
		run("whole", func() { testkit.Check(planner.Plan(s, whole, &p)) })
		run("where", func() { testkit.Check(planner.Plan(s, thousandth, &p)) })
		run("newest", func() {
			try, _, _ := planner.Narrow(s, whole, &plan.Narrowing{First: plan.First{Rows: 1000}}, &p)
			testkit.Check(planner.Plan(s, try, &p))
		})
		run("move", func() {
			moved := all[rand.IntN(segments)]
			moved.Online = moved.Online[:2]
			testkit.Must(s.Seal(&placement.Delta{Tables: []placement.TableDelta{{Name: "t", Put: []placement.Segment{moved}}}}))
		})
	}
}
