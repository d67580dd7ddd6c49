package cli

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

func TestPinotsHybridTableIsJoined(t *testing.T) {
	t.Parallel()
	dir := clustertest.Dir(t)
	sh := in(t, dir)
	view := file(t, "view.json", controllerReply)
	args := []string{"--table=clicks", "--metadata", file(t, "zk.json", zkMetadata)}
	up(t, dir, append([]string{"--stores=1", "--routers=1", "--placement", view}, args...)...)
	// The files do not say how far the history is whole.
	sh.fails("unknown table", "query", "clicks")
	sh.run("table", "set", "clicks", "history_table=clicks_OFFLINE", "live_table=clicks_REALTIME", "handover=time", "boundary=1970-01-02T00:00:00Z")
	contains(t, sh.run("query", "clicks"), "Reads clicks_OFFLINE from its start to 1970-01-0", "Reads clicks_REALTIME from 1970-01-0")
	sh.answers(1, "clicks", "--last", "1m")

	// Another import leaves the operator's boundary alone.
	sh.run("table", "cover", "clicks", "--from=1970-01-02T00:00:00Z", "--to=2025-01-04T00:00:00Z")
	lineage, ideal := file(t, "lineage.json", noLineage), file(t, "ideal.json", strings.Replace(controllerReply, "ERROR", "ONLINE", 1))
	sh.run(append([]string{"import", view, "--prune", "--lineage", lineage, "--lineage", lineage, "--ideal-state", ideal}, args...)...)
	contains(t, sh.run("query", "clicks", "--plan"), "Reads clicks_REALTIME from 2025-01-04T00:00:00Z to its end", "clicks__0__7")
}

func TestAPinotImportJoinsItsHalvesAndNeedsNoTemporaryFolder(t *testing.T) {
	_, sh := start(t, clustertest.Options{Stores: 1, Routers: 1})
	view := file(t, "view.json", `{"OFFLINE":{"old":{"a":"ONLINE"}},"REALTIME":{"new":{"a":"ONLINE"}}}`)
	const times = `"segment.time.unit":"MILLISECONDS","segment.start.time":"1388534400000","segment.end.time"`
	metadata := file(t, "zk.json", `{"old":{`+times+`:"1388620800000"},"new":{`+times+`:"1388793600000","segment.realtime.status":"DONE"}}`)
	t.Setenv("TMPDIR", filepath.Join(t.TempDir(), "absent"))
	lineage := file(t, "lineage.json", noLineage)
	sh.run("import", view, "--table=t", "--ideal-state", view, "--history-whole-before=2014-01-01T23:00:00Z", "--metadata", metadata, "--lineage", lineage, "--lineage", lineage)
	contains(t, sh.run("query", "t", "--plan"), "Reads t_REALTIME from 2014-01-01T23:00:00")
}

func TestAQueryTakesKeysAndAPayloadAndPrintsItsRows(t *testing.T) {
	t.Parallel()
	dir := clustertest.Dir(t)
	sh := in(t, dir)
	up(t, dir, append([]string{"--stores=1", "--routers=1", "--placement"}, pinotFiles(t, "", 4, "w:0", "x:1", "y:1", "z:3")...)...)
	sh.answers(2, "t_OFFLINE", "--keys", "5")
	sh.answers(3, "t_OFFLINE", "--keys", "5,7", "--priority", "high")
	contains(t, sh.run("query", "t_OFFLINE", "--payload", "@"+file(t, "payload.json", "\ufeff{}\r\n"), "--merge", `{"sum":["rows"]}`), "\n{\"rows\":20}\n")
	contains(t, sh.run("query", "t_OFFLINE", "--payload", `{"echo":true}`), `{"echo":true}`)
	sh.fails("--payload must be JSON", "query", "t_OFFLINE", "--payload", "SELECT 1")
	sh.fails(`unknown field "avg"`, "query", "t_OFFLINE", "--merge", `{"avg":["rows"]}`)
	sh.fails("limit must be at least 1", "query", "t_OFFLINE", "--merge", `{"order":["rows"],"limit":0}`)
	sh.fails("limit needs order or by", "query", "t_OFFLINE", "--merge", `{"sum":["rows"],"limit":1}`)
	sh.fails("is not low, normal or high", "query", "t_OFFLINE", "--priority", "urgent")
}
