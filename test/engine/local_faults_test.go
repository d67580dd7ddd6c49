package engine

import (
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

func TestAKeptConnectionThatDiesCostsNoQuery(t *testing.T) {
	c, engines := startSidecars(t, 1, 1, "1s")
	version := clustertest.Apply(t, c, client.Op{Op: client.OpAdd, Segment: client.Segment{Table: "t", Name: "a", Replicas: []string{server(0)}}})
	var sent atomic.Int32
	engines[0].BeforeReply(func(path string) {
		if path == "/query" && sent.Add(1) == 2 {
			panic(http.ErrAbortHandler)
		}
	})
	for range 2 {
		if answer, err := c.Router(0).Query(t.Context(), client.Query{Table: "t", MinVersion: version}); err != nil || answer.Status != client.Complete {
			t.Fatalf("got %+v, %v", answer, err)
		}
	}
	if sent.Load() != 3 {
		t.Errorf("the engine got %d requests, want 3", sent.Load())
	}
}

func TestTheSQLiteExampleBlamesNoQueryForItsOwnFaults(t *testing.T) {
	needPython(t)
	// Python imports this at its start. The disk is then full whenever a query's own SQL runs.
	const fullDisk = `
import functools, sqlite3
class Full(sqlite3.Connection):
    def execute(self, sql, *args):
        if "unlucky" in sql:
            super().execute("PRAGMA max_page_count = 1")
            super().execute("CREATE TABLE spill AS SELECT zeroblob(1000000)")
        return super().execute(sql, *args)
sqlite3.connect = functools.partial(sqlite3.connect, factory=Full)
`
	dir := t.TempDir()
	clustertest.Must(t, os.WriteFile(filepath.Join(dir, "sitecustomize.py"), []byte(fullDisk), 0o600))
	t.Setenv("PYTHONPATH", dir)
	e := startSQLiteEngine(t)
	e.load(1, sqliteFile(t, `CREATE TABLE events AS SELECT 1 AS time, '/a' AS page`), "", http.StatusOK, "{}")
	e.ask(`{"where":"page != 'unlucky'","select":["page"]}`, http.StatusInternalServerError, "full")
	e.ask(`{"select":["cost"]}`, http.StatusBadRequest, "no such column")
}
