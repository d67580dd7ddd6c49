package merge

import (
	"fmt"
	"testing"

	"github.com/tidemark/tidemark/internal/lab/stub/canned"
)

// BenchmarkShapes is the merge's part of experiments/shapes. It does not reuse its output.
func BenchmarkShapes(b *testing.B) {
	const groups, newest = `{"by":["page"],"sum":["views","revenue"],"max":["last"]}`, `{"order":["-time"],"limit":1000}`
	for _, c := range []struct {
		name, spec string
		servers    int
		rows       canned.Rows
	}{
		{"6x10", groups, 6, canned.Rows{Groups: 10}}, {"6x1000", groups, 6, canned.Rows{Groups: 1000}},
		{"100x1000", groups, 100, canned.Rows{Groups: 1000}}, {"6x100000", groups, 6, canned.Rows{Groups: 100_000}},
		{"newest", newest, 100, canned.Rows{Logs: 1000}},
	} {
		for _, format := range []string{"json", "arrow"} {
			b.Run(c.name+"/"+format, func(b *testing.B) {
				spec, results := parse(b, c.spec), make([][]byte, c.servers)
				for i := range results {
					c.rows.Server, c.rows.Arrow = fmt.Sprint(i), format == "arrow"
					results[i] = c.rows.Result()
				}
				var m Merger
				for b.ReportAllocs(); b.Loop(); {
					var err error
					if c.rows.Arrow {
						_, err = tableOf(&m, spec, results)
					} else {
						_, err = m.Append(nil, spec, results, nil, nil)
					}
					if err != nil {
						b.Fatal(err)
					}
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N*c.servers*(c.rows.Groups+c.rows.Logs)), "ns/row")
			})
		}
	}
}

func tableOf(m *Merger, spec *Spec, results [][]byte) (Table, error) {
	m.Begin(spec)
	for _, result := range results {
		_ = m.Add(result) // Table returns it.
	}
	return m.Table()
}
