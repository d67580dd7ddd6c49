package engine

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

func TestTheSQLiteExampleFailsItsListingAndBlamesNoQueryWhileSQLiteIsBroken(t *testing.T) {
	const hook = `import os, sqlite3
sound = sqlite3.connect
def connect(*args, **options):
    if os.path.exists(__file__ + ".broken"):
        raise MemoryError()
    return sound(*args, **options)
sqlite3.connect = connect
`
	path := filepath.Join(t.TempDir(), "sitecustomize.py")
	clustertest.Must(t, os.WriteFile(path, []byte(hook), 0o600))
	t.Setenv("PYTHONPATH", filepath.Dir(path))
	e := startSQLiteEngine(t)
	e.load(1, sqliteFile(t, `CREATE TABLE events AS SELECT 1 AS time`), "", http.StatusOK, "{}")

	clustertest.Must(t, os.WriteFile(path+".broken", nil, 0o600))
	e.expect("/query", `{"ids":["1"],"payload":{"sum":{"n":"1"}}}`, http.StatusInternalServerError, "MemoryError")
	e.expect("/segments", "", http.StatusInternalServerError, "MemoryError")
	clustertest.Must(t, os.Remove(path+".broken"))
	e.expect("/segments", "", http.StatusOK, `"ids": ["1"]`)
}
