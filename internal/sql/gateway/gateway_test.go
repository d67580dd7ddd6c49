package gateway_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/sql/gateway"
	"github.com/tidemark/tidemark/internal/sql/sqltest"
	"github.com/tidemark/tidemark/internal/sql/tenant"
	"github.com/tidemark/tidemark/internal/testkit"
)

const join = "SELECT region, count(*), sum(budget) FROM events JOIN tenants USING (tenant) GROUP BY 1"

func TestGeneratedQueriesOnParquetFilesAnswerAsOneDuckDBDoes(t *testing.T) {
	r, random, compared := newRig(t), rand.New(rand.NewPCG(7, 7)), 0
	for compared < 60 {
		q := sqltest.Generate(random)
		if want, err := sqltest.Plain(t.Context(), r.whole, q); err == nil {
			r.compare(q, want)
			compared++
		}
	}
}

func TestHTTPKeepsEveryDigitAndRefusesAsARouterDoes(t *testing.T) {
	r := newRig(t)
	for body, want := range map[string]string{
		`{"sql":"SELECT min(id) AS least, max(visitor) FROM events"}`:                                                            `200 "columns":["least","max(visitor)"],"types":["BIGINT","UBIGINT"],"rows":[[9007199254740993,18446744073709551615]]`,
		`{"sql":"SELECT -0.5::DECIMAL(2,2), 0/0, -1/0, [1/0], ['NaN \" inf'], NULL, true"}`:                                      `200 "rows":[[-0.50,"NaN","-Infinity",["Infinity"],["NaN \" inf"],null,true]]`,
		`{"sql":"SELECT ['NAN'::JSON, '-nAn'::JSON, '-INF'::JSON]"}`:                                                             `200 "rows":[[["NAN","-nAn","-INF"]]]`,
		`{"sql":"SELECT [12345678901234567890.123456789]"}`:                                                                      `200 "rows":[[[12345678901234567890.123456789]]]`,
		`{"sql":"SELECT count(*) FROM events WHERE ts < '2001-01-01'"}`:                                                          `200 "segments":1,"columns":["count_star()"],"types":["BIGINT"],"rows":[[0]]`,
		`{"sql":"SELECT 1 a FROM public.events WHERE ts >= $1 AND ts < $2 LIMIT $3","parameters":["2024-03-08","2024-03-10",0]}`: `200 "segments":2,"columns":["a"],"types":["INTEGER"],"rows":[]`,
		`{"sql":"SELECT hour(TIMESTAMPTZ '2024-01-01 00:00:00+00'), 1-$1","parameters":[-1.5],"time_zone":"Asia/Tokyo"}`:         `200 "rows":[[9,2.5]]`,
		`{"sql":"SELECT 1"}`:                                                           fmt.Sprintf(`200 "status":"complete","version":%d,"stale":false`, r.version),
		`{"sql":"SELECT random() FROM events"}`:                                        `422 "status":"refused","reason":"unsupported"`,
		`{"sql":"SELECT page::INTEGER + 1 FROM events GROUP BY 1"}`:                    `422 "reason":"rejected"`,
		`{"sql":"SELECT pgae FROM events"}`:                                            `422 pgae`,
		`{"sql":"FROM 'rows.parquet'"}`:                                                `404 "reason":"unknown_table"`,
		`{"sql":"SELECT 1","min_version":999999,"timeout_ms":10}`:                      `503 "reason":"behind"`,
		`{"sql":"SELECT sum(hash(range)) FROM range(99999999999999)","timeout_ms":50}`: `503 "reason":"timeout"`,
		`{"sql":"SELECT 1","tabel":"events"}`:                                          `400 tabel`,
	} {
		if status, reply := r.post(body); fmt.Sprint(status) != want[:3] || !strings.Contains(reply, want[4:]) {
			t.Errorf("%s\ngot %d %s\nwant %s", body, status, reply, want)
		}
	}
}

func TestAllPartsOfAStatementReadTheVersionThatItNames(t *testing.T) {
	r := newRig(t)
	stamp := func(n int) {
		r.apply(r.put("events", "s5", fmt.Sprint("SELECT NULL::TIMESTAMP AS ts, ", 1000+n, " AS ms"), "a", "b"),
			r.put("tenants", "all", fmt.Sprint("SELECT ", 1000+n, " AS budget"), servers...))
	}
	stamp(0)
	versions, first := []uint64{r.version}, r.version
	var answers []gateway.Answer
	var reader sync.WaitGroup
	written := make(chan struct{})
	reader.Go(func() {
		for {
			answers = append(answers, r.gateway.Ask(t.Context(), gateway.Statement{
				SQL:        "SELECT max(ms), max(budget), (SELECT max(budget) FROM tenants), (SELECT max(ms) FROM events) FROM events, tenants WHERE budget = (SELECT max(ms) FROM events WHERE ms > 0)",
				MinVersion: first, Grant: tenant.Everything(),
			}))
			select {
			case <-written:
				return
			case <-t.Context().Done():
				return
			default:
			}
		}
	})
	for n := 1; n < 60; n++ {
		stamp(n)
		versions = append(versions, r.version)
	}
	close(written)
	reader.Wait()
	for _, a := range answers {
		if a.Refusal != nil {
			t.Fatal(a.Refusal)
		}
		want := 0
		for n, version := range versions {
			if version <= a.View.Snapshot.Version() {
				want = 1000 + n
			}
		}
		for i, value := range sqltest.AnswerOf(a.Columns, a.Rows).Rows[0] {
			if value != fmt.Sprint(want) {
				t.Errorf("at version %d, column %d is %s, and should be %d", a.View.Snapshot.Version(), i+1, value, want)
			}
		}
	}
}

func TestAStatementOutlivesAServerAndIsRefusedOnceASegmentHasNone(t *testing.T) {
	r := newRig(t)
	r.stop["a"]()
	r.check(join)
	r.stop["b"]()
	_, err := r.ask(sqltest.Query{SQL: join})
	if refusal, ok := errors.AsType[*gateway.Refusal](err); !ok || refusal.Reason != gateway.Incomplete || refusal.Missing.Count != 2 {
		t.Errorf("got %v", err)
	}
}

func TestATableThatSomeServersLackIsStillJoined(t *testing.T) {
	r := newRig(t)
	r.apply(client.Op{Op: "replicas", Segment: client.Segment{Table: "tenants", Name: "all", Replicas: []string{"a"}}})
	r.check(join)
}

func TestADamagedFileIsItsServersFaultAndNotTheStatements(t *testing.T) {
	r := newRig(t)
	files := testkit.Must(filepath.Glob(filepath.Join(r.dir, "a", "segments", "*.parquet")))
	if len(files) != 5 {
		t.Fatalf("server a has %q", files)
	}
	for _, file := range files {
		testkit.Check(os.WriteFile(file, []byte("this is no longer a Parquet file"), 0o600))
	}
	for range 10 {
		r.check(join)
	}
}
