package sql

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/sqltest"
	"github.com/tidemark/tidemark/internal/testkit"
)

// lake is a folder of tables, and the one plain DuckDB that writes and reads them.
type lake struct {
	t   *testing.T
	dir string
	db  *duck.DB
}

func newLake(t *testing.T) *lake {
	l := &lake{t: t, dir: filepath.Join(t.TempDir(), "lake")}
	testkit.Check(os.Mkdir(l.dir, 0o750))
	l.db = testkit.Must(duck.Open(duck.Config{Memory: 1 << 30, Dir: l.dir}))
	t.Cleanup(l.db.Close)
	return l
}

func (l *lake) exec(sql string) {
	l.t.Helper()
	conn := testkit.Must(l.db.Connect())
	defer conn.Close()
	clustertest.Must(l.t, conn.Exec(l.t.Context(), sql))
}

// path makes the folders above a name.
func (l *lake) path(name string) string {
	path := filepath.Join(l.dir, name)
	testkit.Check(os.MkdirAll(filepath.Dir(path), 0o750))
	return path
}

func (l *lake) write(name, rows string, options ...string) {
	l.t.Helper()
	l.exec(fmt.Sprintf("COPY (%s) TO %s (%s)", rows, duck.Text(l.path(name)), strings.Join(append(options, "FORMAT parquet"), ", ")))
}

func (l *lake) save(name string, bytes []byte) {
	testkit.Check(os.WriteFile(l.path(name), bytes, 0o600))
}
func (l *lake) bytes(name string) []byte { return testkit.Must(os.ReadFile(l.path(name))) }
func (l *lake) remove(name string)       { testkit.Check(os.RemoveAll(l.path(name))) }

// list writes the manifest of each table, with all the files directly in its folder.
func (l *lake) list(tables ...string) {
	for _, table := range tables {
		files := []map[string]any{}
		for _, path := range testkit.Must(filepath.Glob(l.path(table + "/*.parquet"))) {
			files = append(files, map[string]any{"path": filepath.Base(path), "bytes": testkit.Must(os.Stat(path)).Size()})
		}
		l.save(".manifest", testkit.Must(json.Marshal(map[string]any{"files": files})))
		testkit.Check(os.Rename(l.path(".manifest"), l.path(table+"/_tidemark.json")))
	}
}

// read gives DuckDB's tables the rows that their files have now.
func (l *lake) read(tables ...string) {
	l.t.Helper()
	for _, table := range tables {
		files := duck.Text(filepath.Join(l.dir, table, "**", "*.parquet"))
		l.exec("CREATE OR REPLACE TABLE " + duck.Name(table) + " AS FROM read_parquet(" + files + ", union_by_name = true)")
	}
}

func (l *lake) plain(q sqltest.Query) sqltest.Answer {
	return testkit.Must(sqltest.Plain(l.t.Context(), l.db, q))
}

// differs says how a reply differs from DuckDB's answer, which must have no nested value.
func (r reply) differs(want sqltest.Answer) error {
	if r.Status != "complete" {
		return fmt.Errorf("%s as %s: %s", r.Status, r.Reason, r.Error)
	}
	return sqltest.Compare(r.answer(), want, false)
}

func (r reply) answer() (got sqltest.Answer) {
	for i, name := range r.Columns {
		got.Columns = append(got.Columns, duck.Column{Name: name, Type: r.Types[i]})
	}
	for _, row := range r.Rows {
		texts := make([]*string, len(row))
		for i, value := range row {
			if value != nil {
				texts[i] = new(fmt.Sprint(value))
			}
		}
		testkit.Check(got.Add(texts))
	}
	return got
}

// scene is a lake and a cluster, with passes made by hand.
type scene struct {
	*lake
	cluster *cluster.Cluster
	// flags and env are those of each pass.
	flags, env []string
	// binary runs commands, if the cluster's own is not to.
	binary string
}

func newScene(t *testing.T, flags ...string) *scene {
	t.Parallel()
	return sceneOn(t, cluster.Options{}, flags...)
}

func sceneOn(t *testing.T, opts cluster.Options, flags ...string) *scene {
	opts.Stores, opts.Routers, opts.Servers = max(1, opts.Stores), max(1, opts.Routers), max(3, opts.Servers)
	opts.StoreFlags = append([]string{"--confirm-timeout=1s"}, opts.StoreFlags...)
	s := &scene{cluster: start(t, opts), lake: newLake(t)}
	s.flags = append([]string{"--data", s.dir}, flags...)
	return s
}

func (s *scene) command(name string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(s.t.Context(), cmp.Or(s.binary, s.cluster.Binary()), append([]string{name, "--dir", s.cluster.Dir()}, args...)...)
	cmd.Env = append(os.Environ(), s.env...)
	return cmd
}

func (s *scene) trySync() (string, error) {
	out, err := s.command("sync", s.flags...).CombinedOutput()
	return string(out), err
}

// sync makes a pass, and has DuckDB read the named tables too.
func (s *scene) sync(tables ...string) string {
	s.t.Helper()
	out, err := s.trySync()
	if err != nil {
		s.t.Fatalf("%v\n%s", err, out)
	}
	s.read(tables...)
	return out
}

func (s *scene) syncFails(saying ...string) {
	s.t.Helper()
	out, err := s.trySync()
	if err == nil || slices.ContainsFunc(saying, func(words string) bool { return !strings.Contains(out, words) }) {
		s.t.Errorf("want a failure with %q, got %v\n%s", saying, err, out)
	}
}

func (s *scene) head() uint64 {
	stream := testkit.Must(s.cluster.Store().Servers(s.t.Context(), nil))
	defer stream.Close()
	return stream.Version
}

func (s *scene) lines(table string) (lines []client.Segment) {
	stream := testkit.Must(s.cluster.Store().TablePlacement(s.t.Context(), table, nil))
	defer stream.Close()
	for line, err := range stream.All() {
		lines = append(lines, testkit.Must(line, err))
	}
	return lines
}

// check compares an answer with DuckDB's, and returns how many segments it read.
func (s *scene) check(sql string) int {
	s.t.Helper()
	q := sqltest.Query{SQL: sql}
	r := s.ask(q)
	if err := r.differs(s.plain(q)); err != nil {
		s.t.Errorf("%s\n%v", sql, err)
	}
	return r.Segments
}

func (s *scene) checkReads(segments int, sql string) {
	s.t.Helper()
	if read := s.check(sql); read != segments {
		s.t.Errorf("%s\nread %d segments, and should read %d", sql, read, segments)
	}
}
