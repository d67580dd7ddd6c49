package scan

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/tidemark/tidemark/internal/testkit"
)

// BenchmarkScan gives the time for a row, on more of them than the caches hold. "roofline" only reads a byte for each.
func BenchmarkScan(b *testing.B) {
	const rows, tenant, page, ms, ts, device = 1 << 25, 0, 1, 2, 3, 4
	random, integer := rand.New(rand.NewPCG(1, 1)), TypeOf("BIGINT")
	pages := rand.NewZipf(random, 1.05, 3, 49)
	types := []Type{integer, integer, integer, TypeOf("TIMESTAMP"), integer}
	columns := []*Column{
		tenant: columnOf(integer, rows, func(int) int { return random.IntN(200) }),
		page:   columnOf(integer, rows, func(int) int { return int(pages.Uint64()) }),
		ms:     columnOf(integer, rows, func(int) int { return random.IntN(1000) }),
		ts:     columnOf(types[ts], rows, func(row int) int { return row * Second / 10 }),
		device: columnOf(integer, rows, func(int) int { return random.IntN(3) }),
	}
	tenants := func(count int64) Test { return Test{Op: In, Column: tenant, Ranges: []Range{{OfInt(1), OfInt(count)}}} }
	views, totals := []Measure{{Function: Rows}}, []Measure{{Function: Rows}, {Function: Sum, Column: ms}}
	run := func(name string, pass func()) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				pass()
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N)/rows, "ns/row")
		})
	}
	scan := func(name string, plan Plan) {
		run(name, func() { testkit.Check(NewGroups(&plan, types, MostBytes).Scan(b.Context(), columns, rows)) })
	}
	memory := bytes.Repeat([]byte{1}, 8*rows)
	run("roofline", func() { bytes.Count(memory[random.IntN(8)*rows:][:rows], []byte{0}) })
	scan("count of 1 in 200", Plan{Where: tenants(1), Measures: views})
	scan("pages of 1 in 200", Plan{Where: tenants(1), Keys: []Key{{Column: page}}, Measures: totals})
	scan("pages of 1 in 2", Plan{Where: tenants(100), Keys: []Key{{Column: page}}, Measures: totals})
	scan("pages", Plan{Keys: []Key{{Column: page}}, Measures: totals})
	scan("devices", Plan{Keys: []Key{{Column: device}}, Measures: views})
	scan("sum", Plan{Measures: totals})
	scan("hours", Plan{Keys: []Key{{Column: ts, Width: Hour, Form: Start}}, Measures: totals})
	scan("days and devices", Plan{Keys: []Key{{Column: ts, Width: Day, Form: Start}, {Column: device}}, Measures: views})
	scan("latencies", Plan{Keys: []Key{{Column: device}}, Measures: []Measure{{Function: Values, Column: ms}}})
	scan("distinct", Plan{Measures: []Measure{{Function: Distinct, Column: ms}}})
	scan("last", Plan{Measures: []Measure{{Function: Max, Column: ts}}})
}

// BenchmarkManyGroups is one of four servers' part of a million groups.
func BenchmarkManyGroups(b *testing.B) {
	const rows = 250_000
	random, plan := rand.New(rand.NewPCG(1, 1)), &Plan{Keys: []Key{{}}, Measures: []Measure{{Function: Sum, Column: 1}}}
	types := []Type{TypeOf("BIGINT"), TypeOf("BIGINT")}
	columns := []*Column{columnOf(types[0], rows, func(int) int { return random.IntN(1e9) }), columnOf(types[1], rows, func(int) int { return random.IntN(1000) })}
	b.ReportAllocs()
	for b.Loop() {
		groups := NewGroups(plan, types, MostBytes)
		testkit.Check(groups.Scan(b.Context(), columns, rows))
		groups.Append(nil)
	}
}

func readAll(g *Groups) (bool, error) {
	for group := range g.Len() {
		if total := &g.Totals(group)[0]; g.ways[0] == keepsDistinct {
			g.CountDistinct(total)
		} else {
			g.Runs(total)
		}
	}
	return false, nil
}

// BenchmarkValues keeps the values of 50 uneven groups on two servers, and merges them.
func BenchmarkValues(b *testing.B) {
	const rows = 12_000
	random, kind := rand.New(rand.NewPCG(1, 1)), TypeOf("INTEGER")
	column := func(draw func() uint64) *Column {
		builder := NewBuilder(kind, rows)
		for range rows {
			builder.Add(binary.LittleEndian.AppendUint32(nil, uint32(draw())))
		}
		c, _ := builder.Column()
		return c
	}
	for function, values := range map[Function]uint64{Distinct: 50_000, Values: 1000} {
		pieces := make([][]*Column, 2)
		for i := range pieces {
			pieces[i] = []*Column{column(rand.NewZipf(random, 1.05, 3, 49).Uint64), column(func() uint64 { return random.Uint64N(values) })}
		}
		plan, types, results := &Plan{Keys: []Key{{}}, Measures: []Measure{{Function: function, Column: 1}}}, []Type{kind, kind}, make([][]byte, len(pieces))
		b.Run(string(function)+"/servers", func(b *testing.B) {
			for b.Loop() {
				for i, columns := range pieces {
					g := NewGroups(plan, types, MostBytes)
					if err := g.Scan(b.Context(), columns, rows); err != nil {
						b.Fatal(err)
					}
					results[i] = g.Append(nil)
				}
			}
		})
		b.Run(string(function)+"/gateway", func(b *testing.B) {
			for b.Loop() {
				if err := plan.Merge(b.Context(), types, results, func() Taker { return readAll }); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

// BenchmarkPartial gives the time for an hour's piece that is scanned, recorded or replayed, for 1 row in 200 by 50 pages.
func BenchmarkPartial(b *testing.B) {
	const rows = 70_000
	random, kind := rand.New(rand.NewPCG(1, 1)), TypeOf("BIGINT")
	types := []Type{kind, kind, kind}
	var columns []*Column
	for _, values := range []int{200, 50, 1000} {
		columns = append(columns, columnOf(kind, rows, func(int) int { return random.IntN(values) }))
	}
	plan := &Plan{
		Where: Test{Op: In, Ranges: []Range{{OfInt(1), OfInt(1)}}},
		Keys:  []Key{{Column: 1}}, Measures: []Measure{{Function: Rows}, {Function: Sum, Column: 2}},
	}
	g := NewGroups(plan, types, MostBytes)
	partial := testkit.Must(g.Record(b.Context(), columns, rows))
	run := func(name string, add func()) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				add()
			}
		})
	}
	run("scan", func() { testkit.Check(g.Scan(b.Context(), columns, rows)) })
	run("record", func() { testkit.Must(g.Record(b.Context(), columns, rows)) })
	run("replay", func() { testkit.Check(g.Replay(partial)) })
}
