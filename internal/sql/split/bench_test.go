package split_test

import (
	"fmt"
	"syscall"
	"testing"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/schema"
	"github.com/tidemark/tidemark/internal/sql/split"
	"github.com/tidemark/tidemark/internal/sql/syntax"
	"github.com/tidemark/tidemark/internal/testkit"
)

// BenchmarkFixedCost gives the processor time of a gateway's share of a statement that finds no rows, with DuckDB in this process.
func BenchmarkFixedCost(b *testing.B) {
	db := testkit.Must(duck.Open(duck.Config{Memory: 1 << 30}))
	defer db.Close()
	functions := testkit.Must(syntax.ListFunctions(b.Context(), db))
	events := &split.Table{Name: "events", Table: schema.Table{Time: "ts", Columns: []duck.Column{
		{Name: "tenant", Type: "INTEGER"}, {Name: "ts", Type: "TIMESTAMP"}, {Name: "page", Type: "VARCHAR"},
	}}}
	for name, do := range map[string]func(*duck.Conn, split.Statement){
		"run": func(conn *duck.Conn, s split.Statement) {
			testkit.Must(testkit.Must(split.New(b.Context(), conn, functions, s)).Rows(b.Context(), conn))
		},
		"infer": func(conn *duck.Conn, s split.Statement) {
			s.Parameters = nil
			testkit.Must(split.ParameterTypes(b.Context(), conn, functions, s))
		},
	} {
		for _, plans := range []*split.Plans{nil, split.NewPlans()} {
			b.Run(fmt.Sprint(name, "/kept=", plans != nil), func(b *testing.B) {
				before := cpuMicros()
				for i := int64(0); b.Loop(); i++ {
					conn := testkit.Must(db.Connect())
					do(conn, split.Statement{
						SQL:        "SELECT split_part(page, '/', 2), count(*) FROM events WHERE tenant = $1 AND ts >= $2 AND ts < $3 GROUP BY 1 ORDER BY 1",
						Parameters: []syntax.Node{syntax.Integer(i), syntax.String("2024-01-01 00:00:00"), syntax.String("2024-01-02 00:00:00")},
						Find:       func(string) (*split.Table, error) { return events, nil },
						Gather:     func([]*split.Part) error { return nil },
						Plans:      plans,
					})
					conn.Close()
				}
				b.ReportMetric((cpuMicros()-before)/float64(b.N), "cpu-µs/op")
			})
		}
	}
}

func cpuMicros() float64 {
	var used syscall.Rusage
	testkit.Check(syscall.Getrusage(syscall.RUSAGE_SELF, &used))
	return float64(used.Utime.Nano()+used.Stime.Nano()) / 1e3
}
