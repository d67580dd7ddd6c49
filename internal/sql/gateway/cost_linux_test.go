package gateway_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tidemark/tidemark/internal/sql/gateway"
	"github.com/tidemark/tidemark/internal/sql/postgres"
	"github.com/tidemark/tidemark/internal/testkit"
)

// BenchmarkSmallStatement gives the processor time of a statement that DuckDB answers, in the gateway, its servers and all their workers.
// Each has values of its own, and reads 24,000 rows in six segments on two or three servers. See journal/duckdbs-calls.md.
func BenchmarkSmallStatement(b *testing.B) {
	r := newSerialRig(b, func(cfg *gateway.Config) { cfg.NoScan = true })
	r.exec(`CREATE TABLE views AS SELECT TIMESTAMP '2024-03-01' + to_seconds(20 * i) AS ts, (hash(i) % 20)::INTEGER AS tenant, (hash(i, 1) % 500)::BIGINT AS visitor,
		'/' || hash(i, 2) % 7 || '/' || hash(i, 3) % 9 AS page, (hash(i, 4) % 900)::INTEGER AS ms, (hash(i, 5) % 9999 / 100)::DECIMAL(9, 2) AS price FROM range(24000) r(i)`)
	for i := range 6 {
		r.apply(r.put("views", fmt.Sprint(i), fmt.Sprint("FROM views WHERE day(ts) = ", i+1), servers[i%3], servers[(i+1)%3]))
	}
	r.apply(r.describe("views", ""))
	front := testkit.Must(postgres.Listen(r.gateway, "127.0.0.1:0", 8))
	r.start(front.Serve)
	conn := testkit.Must(pgconn.Connect(b.Context(), fmt.Sprintf("postgresql://%s/?sslmode=disable&tidemark.dialect=postgresql&tidemark.min_version=%d", front.Addr(), r.version)))
	defer conn.Close(b.Context())
	ports := []struct {
		name string
		ask  func(sql string, values []any)
	}{
		{"http", func(sql string, values []any) {
			body := testkit.Must(json.Marshal(map[string]any{"sql": sql, "parameters": values, "min_version": r.version}))
			if status, reply := r.post(string(body)); status != http.StatusOK {
				b.Fatal(reply)
			}
		}},
		{"postgresql", func(sql string, values []any) { // It names no statement and no type, as many drivers do.
			var texts [][]byte
			for _, value := range values {
				texts = append(texts, fmt.Append(nil, value))
			}
			testkit.Check(conn.ExecParams(b.Context(), sql, texts, nil, nil, nil).Read().Err)
		}},
	}
	const scope = " FROM views WHERE tenant = $1 AND ts >= $2 "
	for _, kind := range [][2]string{
		{"distinct", "SELECT count(DISTINCT visitor % 97)" + scope},
		{"spread", "SELECT split_part(page, '/', 2) AS section, stddev_pop(ms), corr(ms, visitor)" + scope + "GROUP BY 1 ORDER BY 1"},
		{"window", "SELECT t, sum(n) OVER (ORDER BY t) FROM (SELECT date_trunc('day', ts) AS t, count(*) AS n" + scope + "GROUP BY 1) d ORDER BY t"},
		{"rows", "SELECT ts, upper(page)" + scope + "AND ms > 880"},
		{"fraction", "SELECT var_pop(ms)" + scope + "AND price > $3"},
	} {
		for _, port := range ports {
			n := 0
			ask := func() {
				n++
				values := []any{n % 20, fmt.Sprintf("2024-03-01 00:%02d:%02d", n/60%60, n%60), float64(n%50) + 0.25}
				port.ask(kind[1], values[:strings.Count(kind[1], "$")])
			}
			b.Run(kind[0]+"/"+port.name, func(b *testing.B) {
				for range 20 {
					ask()
				}
				own, workers := cpuMillis()
				for b.Loop() {
					ask()
				}
				ownAfter, workersAfter := cpuMillis()
				b.ReportMetric((workersAfter-workers)/float64(b.N), "workers-ms/op")
				b.ReportMetric((ownAfter-own+workersAfter-workers)/float64(b.N), "cpu-ms/op")
			})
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
