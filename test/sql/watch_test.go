package sql

// What a watcher follows, and what answers say when it does not.

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/sql/sqltest"
	"github.com/tidemark/tidemark/internal/synced"
	"github.com/tidemark/tidemark/internal/testkit"
)

// watch runs a watcher until kill, which returns its log.
func (s *scene) watch(flags ...string) (kill func() string) {
	var out bytes.Buffer
	cmd := s.command("sync", append(append([]string{"--watch", "--every=100ms"}, s.flags...), flags...)...)
	cmd.Stderr = &out
	testkit.Check(cmd.Start())
	kill = sync.OnceValue(func() string {
		_, _ = cmd.Process.Kill(), cmd.Wait() // Being killed is how it ends.
		return out.String()
	})
	s.t.Cleanup(func() { kill() })
	return kill
}

// follows waits until a table has the rows that its files have now, and no trouble.
func (s *scene) follows(table string) {
	s.t.Helper()
	s.read(table)
	q := sqltest.Query{SQL: "FROM " + table}
	clustertest.Eventually(s.t, clustertest.Patience, func() error { return s.ask(q).differs(s.plain(q)) })
	s.says(table, "", "")
}

// awaitSync waits until each gateway's answers are complete, and give a table a state. The empty one is none.
func awaitSync(t *testing.T, m cluster.Manifest, table string, state synced.State, why string) (got synced.Report) {
	t.Helper()
	for _, gateway := range m.Gateways {
		clustertest.Eventually(t, 2*clustertest.Patience, func() error {
			r := testkit.Must(post(gateway.URL, map[string]any{"sql": "SELECT count(*) FROM " + table}))
			got = append(r.Sync, synced.Report{})[0]
			if r.Status != "complete" || len(r.Warnings) != len(r.Sync) || got.State != state || !strings.Contains(got.Why, why) {
				return fmt.Errorf("want %q with %q, got %+v", state, why, r)
			}
			return nil
		})
	}
	return got
}

// says is awaitSync, and then finds the same over PostgreSQL's port and in `status`.
func (s *scene) says(table string, state synced.State, why string) {
	s.t.Helper()
	report := awaitSync(s.t, s.cluster.Manifest(), table, state, why)
	if state == "" {
		return
	}
	if age := time.Since(time.UnixMilli(report.Since)); report.Table != table || age < 0 || age > 10*time.Minute {
		s.t.Errorf("got %+v", report)
	}
	var warnings string
	config := testkit.Must(pgconn.ParseConfig(s.cluster.Manifest().Gateways[0].Postgres))
	config.OnNotice = func(_ *pgconn.PgConn, n *pgconn.Notice) { warnings += n.Severity + ": " + n.Message }
	conn := testkit.Must(pgconn.ConnectConfig(s.t.Context(), config))
	defer conn.Close(s.t.Context())
	testkit.Must(conn.Exec(s.t.Context(), "FROM "+table).ReadAll())
	listed := string(testkit.Must(json.Marshal([]synced.Report{report})))
	if !strings.Contains(warnings, "WARNING: "+report.String()) || conn.ParameterStatus("tidemark.sync") != listed {
		s.t.Errorf("want %v, got %q and %q", report, warnings, conn.ParameterStatus("tidemark.sync"))
	}
	if status := string(testkit.Must(s.command("status").Output())); !strings.Contains(status, "SYNC: "+report.String()) {
		s.t.Errorf("want %v in\n%s", report, status)
	}
}

func TestAWatcherPublishesOnlyOnAWritersWordAndSaysWhatItHasNot(t *testing.T) {
	s := newScene(t)
	for _, table := range []string{"listed", "plain"} {
		s.write(table+"/a.parquet", "SELECT 1 AS n")
		s.write(table+"/b.parquet", "SELECT 2 AS n")
	}
	s.list("listed")
	s.sync("plain")
	s.write("refused/a.parquet", "SELECT 1 AS n")
	kill := s.watch()
	s.follows("listed")

	t.Log("A merge has written its file, and pauses.")
	s.write("listed/merged.parquet", "FROM listed")
	s.write("plain/merged.parquet", "FROM plain")
	s.says("plain", synced.Behind, "merged.parquet")
	clustertest.Eventually(t, clustertest.Patience, func() error { // The only router is the gateway's own.
		route, err := s.cluster.Router(0).Route(t.Context(), client.RouteQuery{Query: client.Query{Table: "plain"}})
		if len(route.Behind) != 1 {
			return fmt.Errorf("the route %+v does not say that it is behind: %w", route, err)
		}
		return nil
	})
	s.check("FROM plain")
	s.check("FROM listed")
	for _, name := range []string{"listed/a", "listed/b", "plain/a", "plain/b"} {
		s.remove(name + ".parquet")
	}
	s.says("listed", synced.Stuck, "which is not there")
	s.check("FROM listed")
	s.list("listed")
	s.follows("listed")
	s.checkReads(1, "FROM listed")
	s.checkReads(2, "FROM plain")
	if r := s.ask(sqltest.Query{SQL: "FROM refused"}); r.Reason != "unknown_table" {
		t.Errorf("got %+v", r)
	}
	s.sync()
	s.follows("plain")
	s.checkReads(1, "FROM plain")

	t.Log("The whole lake is away.")
	testkit.Check(os.Rename(s.dir, s.dir+"-away"))
	s.says("plain", synced.Stuck, "no such file")
	testkit.Check(os.Rename(s.dir+"-away", s.dir))
	s.says("plain", "", "")
	if log := kill(); !strings.Contains(log, "a folder is refused") {
		t.Errorf("the log is\n%s", log)
	}
}

func TestWatchingOnlyPlainFoldersIsRefusedAndMarksWhatTheLastReleaseFollowed(t *testing.T) {
	s := newScene(t)
	s.write("old/a.parquet", "SELECT 1 AS n")
	s.write("new/a.parquet", "SELECT 1 AS n")
	s.sync()
	s.set("old", map[string]string{synced.SettingMark: ""})
	usual := s.flags
	s.flags = append(s.flags, "--watch")
	s.syncFails("_tidemark.json", "--append-only", "without --watch")
	s.says("old", synced.Stuck, "--append-only")
	s.says("new", "", "")
	s.flags = usual
	s.sync()
	s.says("old", "", "")
}

func TestAnAppendOnlyTableRefusesQueriesFromALossUntilTheNextRun(t *testing.T) {
	s := newScene(t)
	s.write("t/a.parquet", "SELECT 1 AS n")
	kill := s.watch("--append-only=t")
	s.follows("t")
	s.write("t/b.parquet", "SELECT 2 AS n")
	s.follows("t")
	lost := s.bytes("t/a.parquet")
	s.remove("t/a.parquet")
	refuses := func() error {
		if r := s.ask(sqltest.Query{SQL: "FROM t"}); r.Reason != "needs_sync" || !strings.Contains(r.Error, "a.parquet") {
			return fmt.Errorf("got %+v", r)
		}
		return nil
	}
	clustertest.Eventually(t, clustertest.Patience, refuses)

	t.Log("Neither the file's return nor a new watcher ends that.")
	kill()
	s.save("t/a.parquet", lost)
	s.write("u/a.parquet", "SELECT 1 AS n")
	s.watch("--append-only=*")
	s.follows("u")
	clustertest.Must(t, refuses())
	s.sync()
	s.write("t/c.parquet", "SELECT 3 AS n")
	s.follows("t")
}

func TestASteadyWriterHoldsUpNoDropForEver(t *testing.T) {
	s := newScene(t, "--append-only=t")
	s.write("t/old.parquet", "SELECT 1 AS n")
	s.write("t/kept.parquet", "SELECT 2 AS n")
	s.sync()
	s.remove("t/old.parquet")
	ctx, stop := context.WithCancel(t.Context())
	var writer sync.WaitGroup
	defer writer.Wait()
	defer stop()
	writer.Go(func() {
		for i := 0; backoff.Sleep(ctx, 250*time.Millisecond); i++ {
			s.save(".next", s.bytes("t/kept.parquet"))
			testkit.Check(os.Rename(s.path(".next"), s.path(fmt.Sprintf("t/%d.parquet", i))))
		}
	})
	s.sync("t")
	s.check("SELECT DISTINCT n FROM t")
}

func TestAnIdleWatcherRenewsOneLeaseAndADeadOneShows(t *testing.T) {
	t.Parallel()
	// The second gateway does not follow the table that holds the lease.
	s := sceneOn(t, cluster.Options{Routers: 2, Nodes: map[string]cluster.NodeOptions{"router:1": {Flags: []string{"--tables=b"}}}})
	s.write("a/a.parquet", "SELECT 1 AS n")
	kill := s.watch("--append-only=*")
	settings := func(table string) map[string]string {
		tables := testkit.Must(s.cluster.Store().CurrentCluster(t.Context())).Tables
		if at := slices.IndexFunc(tables, func(t client.Table) bool { return t.Name == table }); at >= 0 {
			return tables[at].Settings
		}
		return nil
	}
	awaitKeeper := func(table string) {
		clustertest.Eventually(t, clustertest.Patience, func() error {
			got := settings(table)
			if mark := synced.MarkIn(got); mark.Keeper != "a" || mark.State != "" || !mark.Vetted || got[synced.SettingPending] != "" {
				return fmt.Errorf("%s has %v", table, got)
			}
			return nil
		})
	}
	// Of two tables that come together, either may get the lease.
	awaitKeeper("a")
	s.write("b/a.parquet", "SELECT 1 AS n")
	s.follows("b")
	awaitKeeper("b")
	idle := settings("b")
	onVersion := func(version any) reply {
		return testkit.Must(post(s.cluster.Manifest().Gateways[0].URL, map[string]any{"sql": "FROM b", "version": version}))
	}
	named := onVersion("current").Version
	lapses := max(synced.MarkIn(idle).Lease.Until, synced.LeaseIn(settings("a")).Until)
	clustertest.Eventually(t, 2*clustertest.Patience, func() error {
		if kept := synced.LeaseIn(settings("a")); kept.From < lapses {
			return fmt.Errorf("the lease is still %v", kept)
		}
		return nil
	})
	if r := onVersion(named); r.Status != "complete" || len(r.Sync) > 0 {
		t.Errorf("a version whose own leases have lapsed: %+v", r)
	}
	if s.says("b", "", ""); fmt.Sprint(settings("b")) != fmt.Sprint(idle) {
		t.Errorf("an idle table went from %v to %v", idle, settings("b"))
	}
	kill()
	s.says("b", synced.Unwatched, "--unwatch")
	if r := onVersion(named); len(r.Sync) != 1 {
		t.Errorf("that version, once its watcher is dead: %+v", r)
	}

	t.Log("A run does not stand in for the watcher, unless it says so.")
	s.sync()
	s.check("FROM b") // It waits for the run's version.
	s.says("b", synced.Unwatched, "--unwatch")
	s.flags = append(s.flags, "--unwatch")
	s.sync()
	if s.says("b", "", ""); synced.InProgress(settings("b")) {
		t.Errorf("it is left with %v", settings("b"))
	}
}

func TestATableWhoseListingHangsSaysSo(t *testing.T) {
	t.Parallel()
	var file atomic.Pointer[[]byte]
	var hangs sync.RWMutex
	mock := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch query := r.URL.Query(); {
		case query.Get("prefix") == "t/":
			hangs.RLock()
			defer hangs.RUnlock()
			fmt.Fprintf(w, "<ListBucketResult><Contents><Key>t/a.parquet</Key><Size>%d</Size><ETag>x</ETag><LastModified>1970-01-01T00:00:01Z</LastModified></Contents></ListBucketResult>", len(*file.Load()))
		case query.Has("list-type"):
			fmt.Fprint(w, "<ListBucketResult/>")
		default:
			w.Header().Set("ETag", `"x"`)
			http.ServeContent(w, r, "", time.Unix(1, 0), bytes.NewReader(*file.Load()))
		}
	}))
	t.Cleanup(mock.Close)
	s := sceneOnS3(t, mock.URL, "--data", "s3://"+bucket+"/t", "--table", "t")
	s.write("t/a.parquet", "SELECT 1 AS n")
	file.Store(new(s.bytes("t/a.parquet")))
	s.watch("--append-only=t")
	s.follows("t")
	func() {
		hangs.Lock()
		defer hangs.Unlock()
		awaitSync(t, s.cluster.Manifest(), "t", synced.Stuck, "listing")
	}()
	s.says("t", "", "")
}

func TestARunThatFailsLeavesItsTableMarked(t *testing.T) {
	s := newScene(t)
	s.write("t/a.parquet", "SELECT 1 AS n")
	s.sync()
	s.save("t/b.parquet", []byte("PAR1"))
	s.syncFails("b.parquet")
	s.says("t", synced.Stuck, "b.parquet")
	s.remove("t/b.parquet")
	s.sync()
	s.says("t", "", "")
}
