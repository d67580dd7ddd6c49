package engine

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/testkit"
)

// sqliteEngine is examples/sqlite alone, with the test in the sidecar's place.
type sqliteEngine struct {
	*testing.T
	dir, url string
}

func startSQLiteEngine(t *testing.T) sqliteEngine {
	return startSQLiteEngineIn(t, "s1", t.TempDir())
}

func startSQLiteEngineIn(t *testing.T, server, dir string) sqliteEngine {
	needPython(t)
	address := testkit.Must(clustertest.Start(t, clustertest.Options{}).SparePort())
	e := sqliteEngine{t, dir, "http://" + address}
	startPython(t, server, e.dir, address)
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(20 * time.Millisecond) {
		_, _, err := post(t.Context(), e.url+"/segments", "")
		if err == nil || time.Now().After(deadline) {
			clustertest.Must(t, err)
			return e
		}
	}
}

// sqliteFile runs a script, and exits without closing the database.
func sqliteFile(t *testing.T, script string) string {
	path := filepath.Join(t.TempDir(), "segment.db")
	const program = "import os, sqlite3, sys; db = sqlite3.connect(sys.argv[1]); db.executescript(sys.argv[2]); os._exit(0)"
	clustertest.Must(t, exec.Command("python3", "-c", program, path, script).Run())
	return path
}

func (e sqliteEngine) expect(path, body string, wantStatus int, want string) {
	e.Helper()
	status, reply, err := post(e.Context(), e.url+path, body)
	if err != nil || status != wantStatus || !strings.Contains(reply, want) {
		e.Errorf("%s %s: got %d %s, %v; want %d with %s", path, body, status, reply, err, wantStatus, want)
	}
}

func (e sqliteEngine) load(id int, uri, content string, wantStatus int, want string) {
	e.Helper()
	e.expect("/load", fmt.Sprintf(`{"segments":[{"id":"%d","uri":%q,"content":%q}]}`, id, uri, content), wantStatus, want)
}

func TestTheSQLiteExampleHoldsOnlyFilesThatItCanQuery(t *testing.T) {
	const rows = `CREATE TABLE events AS WITH RECURSIVE r(n) AS (SELECT 0 UNION ALL SELECT n+1 FROM r LIMIT 5000) SELECT n AS time FROM r;`
	e, source := startSQLiteEngine(t), sqliteFile(t, rows)
	whole := testkit.Must(os.ReadFile(source))
	sum := fmt.Sprintf("%x", sha256.Sum256(whole))
	for _, damaged := range [][]byte{nil, whole[:len(whole)/2], whole[:len(whole)-3], []byte("time\n1\n")} {
		path := filepath.Join(t.TempDir(), "damaged.db")
		clustertest.Must(t, os.WriteFile(path, damaged, 0o600))
		e.load(1, path, "1", http.StatusInternalServerError, "error")
	}
	e.load(1, sqliteFile(t, `CREATE TABLE events (time)`), sum, http.StatusInternalServerError, "SHA-256")
	e.load(1, sqliteFile(t, `CREATE TABLE events (page)`), "1", http.StatusInternalServerError, "time")
	unmerged, link := sqliteFile(t, rows+`PRAGMA journal_mode=WAL; INSERT INTO events VALUES (1)`), filepath.Join(t.TempDir(), "link.db")
	clustertest.Must(t, os.Symlink(unmerged, link))
	e.load(1, unmerged, "1", http.StatusInternalServerError, "-wal")
	e.load(1, link, "1", http.StatusInternalServerError, "-wal")
	if left := testkit.Must(os.ReadDir(e.dir)); len(left) != 1 || left[0].Name() != "server" {
		t.Errorf("the failed loads left %v", left)
	}

	const count = `{"ids":["1"],"payload":{"sum":{"n":"1"}}}`
	e.load(1, source, sum, http.StatusOK, "{}")
	clustertest.Must(t, os.Truncate(filepath.Join(e.dir, "1.db"), int64(len(whole)/2)))
	e.expect("/query", count, http.StatusInternalServerError, "error")
	e.expect("/segments", "", http.StatusOK, `"ids": []`)
	e.load(1, source, sum, http.StatusOK, "{}")
	e.expect("/query", count, http.StatusOK, `"n": 5000`)
}

func TestTheSQLiteExampleReadsEachColumnAsItsFileDoes(t *testing.T) {
	e := startSQLiteEngine(t)
	for id, columns := range []string{
		`time, page TEXT COLLATE NOCASE, views, "a ""b"""`,
		`"a ""b""", VIEWS, page VARCHAR COLLATE NOCASE, time`,
		`time, page TEXT COLLATE NOCASE, views, renamed`,
		`time, page INTEGER COLLATE NOCASE, views, "a ""b"""`,
		`time, page TEXT, views, "a ""b"""`,
	} {
		script := `CREATE TABLE events (` + columns + `); INSERT INTO events (time, page, views) VALUES (1, '/a', 1000), (NULL, '/A', 1)`
		e.load(id, sqliteFile(t, script), "", http.StatusOK, "{}")
	}
	const sum = `"payload":{"sum":["views"],"where":"page = '/a'"}}`
	e.expect("/query", `{"ids":["0","1"],`+sum, http.StatusOK, `"views": 2002}`)
	e.expect("/query", `{"ids":["1","0"],"start":0,`+sum, http.StatusOK, `"views": 2000}`)
	for _, other := range []string{"2", "3", "4"} {
		e.expect("/query", `{"ids":["0","`+other+`"],`+sum, http.StatusInternalServerError, "differ")
	}
}

func TestTheSQLiteExampleOutlastsItsSourcesAndAGapInItsFolder(t *testing.T) {
	e := startSQLiteEngine(t)
	e.load(1, sqliteFile(t, `CREATE TABLE events (time)`), "", http.StatusOK, "{}")
	away := filepath.Join(t.TempDir(), "away")
	clustertest.Must(t, os.Rename(e.dir, away))
	e.expect("/segments", "", http.StatusInternalServerError, "error")
	clustertest.Must(t, os.Rename(away, e.dir))
	e.load(1, filepath.Join(away, "gone.db"), "", http.StatusOK, "{}")
}

func TestTheSQLiteExampleGivesItsFoldersName(t *testing.T) {
	first := startSQLiteEngine(t)
	startSQLiteEngineIn(t, "s2", first.dir).expect("/segments", "", http.StatusOK, `"server": "s1"`)
}
