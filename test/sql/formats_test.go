package sql

// pyiceberg and deltalake change tables step by step, and their own readers say what each should then have.

import (
	"bufio"
	"cmp"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/sqltest"
	"github.com/tidemark/tidemark/internal/synced"
	"github.com/tidemark/tidemark/internal/testkit"
)

// writerStep is what a script in testdata/lakes has just done.
type writerStep struct {
	Name, Table, Commit string
	// Refused are words of the reason for which the table must stay as it was.
	Refused string
	// Files is how many segments the table should have, and Reads how many of them a query with Where should read.
	Files, Reads int
	Where        string
	// Restart has a new sync and new servers read the log from its start.
	Restart bool
}

// pythonWith finds one that has a module: that which TIDEMARK_TEST_MODULE names, or else python3.
func pythonWith(t *testing.T, module string) string {
	named := os.Getenv("TIDEMARK_TEST_" + strings.ToUpper(module))
	if named == "" && exec.CommandContext(t.Context(), "python3", "-c", "import "+module).Run() != nil {
		t.Skipf("it needs a Python with %s, which TIDEMARK_TEST_%s may name", module, strings.ToUpper(module))
	}
	return cmp.Or(named, "python3")
}

// followWriter runs a script, and holds a watcher's tables against each of its steps. It first calls each with the step.
func (s *scene) followWriter(python, script, location string, each func(writerStep)) {
	cmd := exec.CommandContext(s.t.Context(), python, "-B", "testdata/lakes/"+script, location, filepath.Dir(s.path("_truths/any")))
	cmd.Env, cmd.Stderr = append(os.Environ(), append([]string{"AWS_EC2_METADATA_DISABLED=true", "AWS_ENDPOINT_URL_S3="}, s.env...)...), s.t.Output()
	next, steps := testkit.Must(cmd.StdinPipe()), bufio.NewScanner(testkit.Must(cmd.StdoutPipe()))
	testkit.Check(cmd.Start())
	var kill func() string
	for steps.Scan() {
		var step writerStep
		testkit.Check(json.Unmarshal(steps.Bytes(), &step))
		s.t.Log(step.Name)
		each(step)
		if step.Restart {
			kill()
			s.restartServers()
		}
		if kill == nil || step.Restart {
			kill = s.watch("--time=events=ts", "--key=events=tenant", "--allow-folder=*="+location+"/_elsewhere", "--allow-folder=*="+location+"/_plain")
		}
		s.checkStep(step)
		testkit.Must(next.Write([]byte("\n")))
	}
	clustertest.Must(s.t, cmd.Wait())
}

func (s *scene) restartServers() {
	for _, n := range s.cluster.Nodes(cluster.Server) {
		testkit.Check(n.Terminate(s.t.Context()))
		testkit.Check(n.Start())
		testkit.Check(n.WaitReady(s.t.Context()))
	}
}

func (s *scene) checkStep(step writerStep) {
	s.exec("CREATE OR REPLACE TABLE " + step.Table + " AS FROM " + duck.Text(s.path("_truths/"+step.Table+".parquet")))
	all := sqltest.Query{SQL: "SELECT COLUMNS(*)::VARCHAR, typeof(COLUMNS(*)) FROM " + step.Table}
	clustertest.Eventually(s.t, clustertest.Patience, func() error {
		r := s.ask(all)
		isRefused := slices.ContainsFunc(r.Sync, func(r synced.Report) bool { return r.State == synced.Behind && strings.Contains(r.Why, step.Refused) })
		if step.Refused == "" && r.Sync != nil || step.Refused != "" && !isRefused || step.Files != 0 && r.Segments != step.Files {
			return fmt.Errorf("it read %d segments, with %+v", r.Segments, r.Sync)
		}
		return r.differs(s.plain(all))
	})
	s.check("SELECT count(*) FROM " + step.Table)
	if step.Where != "" {
		s.checkReads(step.Reads, "SELECT count(*), sum(n) FROM "+step.Table+" WHERE "+step.Where)
	}
}

func TestATableEqualsWhatItsWritersOwnReaderReads(t *testing.T) {
	for module, script := range map[string]string{"pyiceberg": "iceberg.py", "deltalake": "delta.py"} {
		t.Run(module+" on a disk", func(t *testing.T) {
			python, s := pythonWith(t, module), newScene(t, "--newest-metadata=*")
			s.followWriter(python, script, s.dir, func(writerStep) {})
		})
		t.Run(module+" in S3", func(t *testing.T) {
			t.Parallel()
			python, location := pythonWith(t, module), "s3://"+bucket+"/v1"
			s := sceneOnS3(t, startS3(t).EndpointURL().String(), "--data", location, "--newest-metadata=*")
			s.followWriter(python, script, location, func(writerStep) {})
		})
	}
}

// The catalog is a mock. Each table's folder also has a later metadata file, which was never committed.
func TestATableFollowsItsCatalogAndNotItsFolder(t *testing.T) {
	python, s := pythonWith(t, "pyiceberg"), newScene(t)
	var commits sync.Map
	catalog := http.NewServeMux()
	answer := func(pattern string, with func(*http.Request) any) {
		catalog.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
			if r.Header.Get("Authorization") != "Bearer made-up" {
				w.WriteHeader(http.StatusUnauthorized)
				return
			}
			_ = json.NewEncoder(w).Encode(with(r)) // The watcher may have been killed.
		})
	}
	type object = map[string]any
	answer("/v1/config", func(r *http.Request) any { return object{"overrides": object{"prefix": r.FormValue("warehouse")}} })
	answer("/v1/house/namespaces/a%1Fb/tables", func(r *http.Request) any {
		if r.FormValue("pageToken") == "" {
			return object{"identifiers": []object{}, "next-page-token": "more"}
		}
		var tables []object
		for name := range commits.Range {
			tables = append(tables, object{"name": name})
		}
		return object{"identifiers": tables}
	})
	answer("/v1/house/namespaces/a%1Fb/tables/{table}", func(r *http.Request) any {
		commit, _ := commits.Load(r.PathValue("table"))
		return object{"metadata-location": commit}
	})
	server := httptest.NewServer(catalog)
	t.Cleanup(server.Close)
	s.flags = []string{"--catalog", server.URL + "?warehouse=house", "--data", "a.b"}
	s.syncFails("401")
	s.env = []string{"TIDEMARK_CATALOG_TOKEN=made-up"}
	s.followWriter(python, "iceberg.py", s.dir, func(step writerStep) {
		if _, known := commits.Load(step.Table); !known {
			s.save(step.Table+"/metadata/99999-orphan.metadata.json", testkit.Must(os.ReadFile(step.Commit)))
		}
		commits.Store(step.Table, step.Commit)
	})
}

// This one needs no Python.
func TestAWatcherKeepsATableEqualToItsLogWhateverElseHappens(t *testing.T) {
	s := newScene(t)
	commit := func(version int, actions string, rows string) {
		name := fmt.Sprintf("n=9/%d.parquet", version) // That folder is no column.
		s.write("t/"+name, rows)
		s.save("commit", fmt.Appendf(nil, `%s {"add": {"path": %q, "size": %d}}`, actions, name, len(s.bytes("t/"+name))))
		testkit.Check(os.Rename(s.path("commit"), s.path(fmt.Sprintf("t/_delta_log/%020d.json", version))))
	}
	has := func(rows string) {
		t.Helper()
		s.write("_truths/t.parquet", "SELECT unnest("+rows+")::BIGINT AS n")
		s.checkStep(writerStep{Table: "t"})
	}
	commit(0, `{"protocol": {"minReaderVersion": 1}} {"metaData": {"id": "t", "format": {"provider": "parquet"},
		"schemaString": "{\"type\": \"struct\", \"fields\": [{\"name\": \"n\", \"type\": \"long\"}]}"}}`, "SELECT 1 AS N")
	s.write("t/uncommitted.parquet", "SELECT 100 AS n")
	s.flags = []string{"--data", s.path("t"), "--table=t"}
	s.sync()
	kill := s.watch()
	commit(1, "", "SELECT 2 AS n")
	has("[1, 2]")

	t.Log("A segment that is dropped by hand comes back.")
	drop := client.Op{Op: client.OpDrop, Segment: client.Segment{Table: "t", Name: "n=9/0.parquet"}}
	testkit.Must(s.cluster.Store().Apply(t.Context(), client.Change{Ops: []client.Op{drop}}))
	commit(2, "", "SELECT 3 AS n")
	has("[1, 2, 3]")

	t.Log("New servers load its last good version, though the commits that added its files have expired and the newest is refused.")
	kill()
	s.save("t/_delta_log/00000000000000000003.json", []byte(`{"commitInfo": {}}`))
	s.sync()
	s.write("t/_delta_log/00000000000000000003.checkpoint.parquet", fmt.Sprintf(`SELECT {minReaderVersion: 1} AS protocol
		UNION ALL BY NAME SELECT {id: 't', format: {provider: 'parquet'}, schemaString: '{"type": "struct", "fields": [{"name": "n", "type": "long"}]}'} AS metaData
		UNION ALL BY NAME SELECT {path: 'n=9/' || parse_filename(filename), size: size} AS "add" FROM read_blob(%s)`, duck.Text(s.path("t/n=9/*.parquet"))))
	for version := range 3 {
		s.remove(fmt.Sprintf("t/_delta_log/%020d.json", version))
	}
	commit(4, `{"protocol": {"minReaderVersion": 4}}`, "SELECT 4 AS n")
	kill = s.watch()
	for _, n := range s.cluster.Nodes(cluster.Server) {
		testkit.Check(n.Wipe())
		testkit.Check(n.Start())
	}
	s.checkStep(writerStep{Table: "t", Refused: "reader version 4"})

	t.Log("Without its log it is no plain folder.")
	kill()
	s.remove("t/_delta_log")
	s.syncFails("put its log back")
	s.check("FROM t")
}
