package gateway_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/syntax"
	"github.com/tidemark/tidemark/internal/testkit"
)

// BenchmarkSmallStatement gives the processor time of a statement that DuckDB answers, in the gateway, its servers and all their workers.
// Each has values of its own, and reads 24,000 rows in six segments on two or three servers. See journal/duckdbs-calls.md.
func BenchmarkSmallStatement(b *testing.B) {
	r := newSerialRig(b)
	r.exec(`CREATE TABLE views AS SELECT TIMESTAMP '2024-03-01' + to_seconds(20 * i) AS ts, (hash(i) % 20)::INTEGER AS tenant, (hash(i, 1) % 500)::BIGINT AS visitor,
		'/' || hash(i, 2) % 7 || '/' || hash(i, 3) % 9 AS page, (hash(i, 4) % 900)::INTEGER AS ms, (hash(i, 5) % 9999 / 100)::DECIMAL(9, 2) AS price FROM range(24000) r(i)`)
	for i := range 6 {
		r.apply(r.put("views", fmt.Sprint(i), fmt.Sprint("FROM views WHERE day(ts) = ", i+1), servers[i%3], servers[(i+1)%3]))
	}
	r.apply(r.describe("views", ""))
	const scope = " FROM views WHERE tenant = $1 AND ts >= $2 "
	for _, kind := range [][2]string{
		{"distinct", "SELECT count(DISTINCT visitor % 97)" + scope},
		{"spread", "SELECT split_part(page, '/', 2) AS section, stddev_pop(ms), corr(ms, visitor)" + scope + "GROUP BY 1 ORDER BY 1"},
		{"window", "SELECT t, sum(n) OVER (ORDER BY t) FROM (SELECT date_trunc('day', ts) AS t, count(*) AS n" + scope + "GROUP BY 1) d ORDER BY t"},
		{"rows", "SELECT ts, upper(page)" + scope + "AND ms > 880"},
		{"fraction", "SELECT var_pop(ms)" + scope + "AND price > $3"},
	} {
		for _, port := range []struct {
			name     string
			settings map[string]string
		}{{"http", overHTTP}, {"postgresql", inPostgreSQL}} {
			n := 0
			ask := func(b *testing.B, literals bool) {
				n++
				sql, time := kind[1], fmt.Sprintf("2024-03-01 00:%02d:%02d", n/60%60, n%60)
				values := []syntax.Node{syntax.Integer(int64(n % 20)), syntax.String(time), syntax.Number(fmt.Sprint(n%50, ".25"))}[:strings.Count(sql, "$")]
				if literals {
					sql, values = strings.NewReplacer("$1", fmt.Sprint(n%20), "$2", duck.Text(time), "$3", fmt.Sprint(n%50, ".25")).Replace(sql), nil
				}
				if a := r.gateway.Ask(b.Context(), r.statement(port.settings, sql, values...)); a.Refusal != nil || a.Scanned {
					b.Fatalf("scanned is %t, with %v", a.Scanned, a.Refusal)
				}
			}
			for _, literals := range []bool{false, true} {
				b.Run(fmt.Sprintf("%s/%s/literals=%t", kind[0], port.name, literals), func(b *testing.B) {
					for range 20 {
						ask(b, literals)
					}
					own, workers := cpuMillis()
					for b.Loop() {
						ask(b, literals)
					}
					ownAfter, workersAfter := cpuMillis()
					b.ReportMetric((ownAfter-own)/float64(b.N), "go-ms/op")
					b.ReportMetric((workersAfter-workers)/float64(b.N), "workers-ms/op")
					b.ReportMetric((ownAfter-own+workersAfter-workers)/float64(b.N), "cpu-ms/op")
				})
			}
		}
	}
}

// cpuMillis returns the processor time of this process, and that of its workers.
func cpuMillis() (own, workers float64) {
	of := func(pid string) (millis float64) {
		for _, path := range testkit.Must(filepath.Glob("/proc/" + pid + "/task/*/schedstat")) {
			text, _ := os.ReadFile(path) // A thread may have ended.
			var nanos float64
			_, _ = fmt.Sscan(string(text), &nanos)
			millis += nanos / 1e6
		}
		return millis
	}
	for _, path := range testkit.Must(filepath.Glob("/proc/self/task/*/children")) {
		children, _ := os.ReadFile(path)
		for pid := range strings.FieldsSeq(string(children)) {
			if name, _ := os.ReadFile("/proc/" + pid + "/cmdline"); strings.HasPrefix(string(name), "tidemark-sql-worker") {
				workers += of(pid)
			}
		}
	}
	return of("self"), workers
}
