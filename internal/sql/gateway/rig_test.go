package gateway_test

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/dataserver"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/gateway"
	"github.com/tidemark/tidemark/internal/sql/schema"
	"github.com/tidemark/tidemark/internal/sql/server"
	"github.com/tidemark/tidemark/internal/sql/sqltest"
	"github.com/tidemark/tidemark/internal/sql/tenant"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/router"
)

var servers = []string{"a", "b", "c"}

// rig is a real store, with a gateway and three servers in this process. Each of six
// segments of "events" is on two servers, and "tenants" is on all. The last has the rows with no time, so every range reads it.
type rig struct {
	t       testing.TB
	cluster *cluster.Cluster
	gateway *gateway.Gateway
	whole   *duck.DB
	conn    *duck.Conn
	dir     string
	stop    map[string]func()
	version uint64
}

func newRig(t *testing.T) *rig {
	t.Parallel()
	return newSerialRig(t)
}

// newSerialRig is for a test that measures the whole process.
func newSerialRig(t testing.TB, changes ...func(*gateway.Config)) *rig {
	c := clustertest.Start(t, clustertest.Options{Stores: 1})
	r := &rig{t: t, cluster: c, dir: t.TempDir(), stop: map[string]func(){}}
	stores, quiet := cluster.URLs(c.Manifest().Stores), slog.New(slog.DiscardHandler)
	for _, name := range servers {
		cfg := dataserver.Config{Name: name, Identity: c.Identity(), Stores: stores, Dir: filepath.Join(r.dir, name), Listen: "127.0.0.1:0", Workers: 4, Logger: quiet}
		r.stop[name] = r.start(func(ctx context.Context) error { return server.Run(ctx, server.Config{Config: cfg, Memory: 1 << 30}) })
	}
	cfg := gateway.Config{
		Router: router.Config{Name: "gateway", Identity: c.Identity(), Stores: stores, Listen: "127.0.0.1:0", Loops: 1, DrainDelay: -1, Logger: quiet},
		Listen: "127.0.0.1:0", Memory: 1 << 30, Timeout: time.Minute, MaxStatements: 8,
	}
	for _, change := range changes {
		change(&cfg)
	}
	r.gateway = testkit.Must(gateway.New(t.Context(), cfg))
	r.start(func(ctx context.Context) error { return r.gateway.Run(ctx) })
	clustertest.Eventually(t, clustertest.Patience, func() error {
		state, err := c.Store().Cluster(t.Context())
		if err == nil && len(state.Servers) < len(servers) {
			return errors.New("a server has yet to register")
		}
		return err
	})

	r.whole = testkit.Must(duck.Open(duck.Config{Memory: 1 << 30, Dir: r.dir}))
	t.Cleanup(r.whole.Close)
	r.conn = testkit.Must(r.whole.Connect())
	t.Cleanup(r.conn.Close)
	for name, rows := range sqltest.Tables(1, 600) {
		testkit.Check(r.conn.Exec(t.Context(), "CREATE TABLE "+name+" AS "+rows))
	}
	ops := []client.Op{r.put("tenants", "all", "FROM tenants", servers...)}
	for i := range 6 {
		rows := fmt.Sprint("FROM events WHERE coalesce(day(ts) // 2, 8) = ", 3+i)
		ops = append(ops, r.put("events", fmt.Sprint("s", i), rows, servers[i%3], servers[(i+1)%3]))
	}
	r.apply(append(ops, r.describe("events", "ts"), r.describe("tenants", ""))...)
	clustertest.Eventually(t, clustertest.Patience, func() error {
		_, err := r.ask(sqltest.Query{SQL: "SELECT 1"})
		return err
	})
	return r
}

func (r *rig) start(run func(context.Context) error) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	ended := make(chan error, 1)
	go func() { ended <- run(ctx) }()
	stop = sync.OnceFunc(func() {
		cancel()
		if err := <-ended; err != nil {
			r.t.Error(err)
		}
	})
	r.t.Cleanup(stop)
	return stop
}

func (r *rig) apply(ops ...client.Op) { r.version = clustertest.Apply(r.t, r.cluster, ops...) }

// put writes some rows to a new file.
func (r *rig) put(table, name, rows string, replicas ...string) client.Op {
	path := filepath.Join(testkit.Must(os.MkdirTemp(r.dir, "")), "rows.parquet")
	testkit.Check(r.conn.Exec(r.t.Context(), "COPY ("+rows+") TO "+duck.Text(path)))
	number := func(value string) *int64 {
		n, err := strconv.ParseInt(testkit.Must(r.conn.Row(r.t.Context(), "SELECT ("+value+")::VARCHAR FROM ("+rows+")"))[0], 10, 64)
		if err != nil {
			return nil
		}
		return &n
	}
	segment := client.Segment{
		Table: table, Name: name, URI: path, Replicas: replicas, Rows: *number("count(*)"),
		Content: fmt.Sprintf("%x", sha256.Sum256(testkit.Must(os.ReadFile(path)))),
	}
	if table == "events" {
		segment.Start, segment.End = number("min(epoch_us(ts)) // 1000"), number("max(epoch_us(ts)) // 1000 + 1")
		segment.Content += "?time=ts"
	}
	return client.Op{Op: "put", Segment: segment}
}

func (r *rig) describe(table, time string) client.Op {
	columns := schema.Table{Columns: testkit.Must(r.conn.Describe(r.t.Context(), table)), Time: time}
	return client.Op{Op: "table", Segment: client.Segment{Table: table}, Settings: testkit.Must(columns.Settings())}
}

func (r *rig) ask(q sqltest.Query) (sqltest.Answer, error) {
	return answerOf(r.gateway.Ask(r.t.Context(), gateway.Statement{SQL: q.SQL, Zone: q.Zone, MinVersion: r.version, Grant: tenant.Everything()}))
}

func answerOf(a gateway.Answer) (sqltest.Answer, error) {
	if a.Refusal != nil {
		return sqltest.Answer{}, a.Refusal
	}
	return sqltest.AnswerOf(a.Columns, a.Rows), nil
}

func (r *rig) check(sql string) {
	r.t.Helper()
	q := sqltest.Query{SQL: sql}
	r.compare(q, testkit.Must(sqltest.Plain(r.t.Context(), r.whole, q)))
}

func (r *rig) compare(q sqltest.Query, want sqltest.Answer) {
	r.t.Helper()
	got, err := r.ask(q)
	if err == nil {
		err = sqltest.Compare(got, want, q.Ordered)
	}
	if err != nil {
		r.t.Errorf("%s\n%v", q.SQL, err)
	}
}

func (r *rig) post(body string) (status int, reply string) {
	response := testkit.Must(http.Post(r.gateway.URL()+"/v1/sql", "application/json", strings.NewReader(body)))
	defer response.Body.Close()
	return response.StatusCode, string(testkit.Must(io.ReadAll(response.Body)))
}
