package engine

import (
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

// startPython runs examples/sqlite until stop is called or the test ends.
func startPython(t testing.TB, server, dir, address string) (stop func()) {
	const script = "../../examples/sqlite/engine.py"
	_, err := os.Stat(script) // So that go test's cache notices a change there.
	clustertest.Must(t, err)
	_, port, _ := net.SplitHostPort(address)
	cmd := exec.Command("python3", script, dir, port, server)
	cmd.Stderr = os.Stderr
	clustertest.Must(t, cmd.Start())
	stop = sync.OnceFunc(func() {
		_ = cmd.Process.Kill()
		_ = cmd.Wait()
	})
	t.Cleanup(stop)
	return stop
}

func needPython(t testing.TB) {
	if exec.Command("python3", "-c", "import sqlite3").Run() != nil {
		t.Skip("python3 with sqlite3 is not installed")
	}
}

// sqliteSegment has ten events, at the times from start on, on pages 0 and 1 by turns.
func sqliteSegment(t testing.TB, start int64, replicas ...string) client.Op {
	path := filepath.Join(t.TempDir(), "segment.db")
	script := fmt.Sprintf(`CREATE TABLE events AS WITH RECURSIVE r(n) AS (SELECT 0 UNION ALL SELECT n+1 FROM r LIMIT 10)
		SELECT %d+n AS time, n %% 2 AS page FROM r`, start)
	clustertest.Must(t, exec.Command("python3", "-c", "import sqlite3, sys; sqlite3.connect(sys.argv[1]).executescript(sys.argv[2])", path, script).Run())
	return client.Op{Op: client.OpAdd, Segment: client.Segment{
		Table: "events", Name: fmt.Sprint(start), Start: &start, End: new(start + 10), URI: path, Replicas: replicas,
	}}
}

func TestTheSQLiteExample(t *testing.T) {
	needPython(t)
	c := clustertest.Start(t, clustertest.Options{Routers: 1, ServerFlags: []string{"--workers=1"}})
	address := addSidecar(t, c)
	stop := startPython(t, server(0), t.TempDir(), address)
	startPython(t, server(1), t.TempDir(), addSidecar(t, c))
	clustertest.Settle(t, c)
	many := client.Op{Op: client.OpAdd, Segment: client.Segment{Table: "many", Name: "s", Replicas: []string{server(0)},
		URI: sqliteFile(t, `CREATE TABLE events AS WITH RECURSIVE r(n) AS (SELECT 0 UNION ALL SELECT n+1 FROM r LIMIT 500000) SELECT n AS time FROM r`)}}
	version := clustertest.Apply(t, c, many, sqliteSegment(t, 0, server(0)), sqliteSegment(t, 10, server(1)), sqliteSegment(t, 20, server(0)))

	query := func(payload string) string {
		return fmt.Sprintf(`{"table":"events","start":5,"end":24,"min_version":%d,"timeout_ms":5000,"payload":%s,`+
			`"merge":{"by":["page"],"sum":["n"],"max":["last"]}}`, version, payload)
	}
	grouped := query(`{"by":["page"],"sum":{"n":"1"},"max":{"last":"time"}}`)
	const want = `[{"page":0,"n":9,"last":22},{"page":1,"n":10,"last":23}]`
	expectResult(t, c, grouped, want)

	url := c.Node("router:0").URL + "/v1/query"
	status, reply, err := post(t.Context(), url, query(`{"sql":"SELECT avg(time) FROM events"}`))
	if err != nil || status != http.StatusUnprocessableEntity || !strings.Contains(reply, "a payload is like") {
		t.Errorf("a whole SELECT got %d %s, %v", status, reply, err)
	}

	t.Log("a query that would take many minutes gives its one worker back")
	status, reply, err = post(t.Context(), url, `{"table":"many","timeout_ms":1000,"payload":{"sum":{"n":"length(hex(zeroblob(500000 + time)))"}}}`)
	if err != nil || status == http.StatusOK {
		t.Errorf("got %d %s, %v", status, reply, err)
	}
	expectResult(t, c, grouped, want)

	t.Log("an engine is killed, and returns with an empty disk")
	stop()
	startPython(t, server(0), t.TempDir(), address)
	expectResult(t, c, grouped, want)
}
