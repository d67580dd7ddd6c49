package sql

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"os"
	"strings"
	"sync"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/testkit"
)

// passesAfter counts the versions that passes have made, but for those that only announce one.
func (s *scene) passesAfter(version uint64) (n int) {
	log := testkit.Must(s.cluster.Store().Log(s.t.Context(), version))
	defer log.Close()
	for line, err := range log.All() {
		if strings.Contains(testkit.Must(line, err).Writer, "sync:") && (len(line.Put)+len(line.Remove) > 0 || len(line.Settings) > 0 && line.Settings["t"]["x_sync_pending"] == "") {
			n++
		}
	}
	return n
}

func (s *scene) set(table string, settings map[string]string) {
	clustertest.Apply(s.t, s.cluster, client.Op{Op: client.OpTable, Segment: client.Segment{Table: table}, Settings: settings})
}

func TestAPassIsOneVersionHoweverManyRunAtOnce(t *testing.T) {
	s := newScene(t)
	s.write("t/a.parquet", "SELECT 1 AS n")
	s.write("t/b.parquet", "SELECT 2 AS n")
	s.sync()
	before := s.head()
	s.remove("t/a.parquet")
	s.write("t/b.parquet", "SELECT 3 AS n")
	s.write("t/c.parquet", "SELECT 4 AS n, 5 AS m")
	var passes sync.WaitGroup
	for range 4 {
		passes.Go(func() {
			if out, err := s.trySync(); err != nil {
				t.Errorf("%v\n%s", err, out)
			}
		})
	}
	passes.Wait()
	s.sync("t")
	s.check("FROM t")
	if n := s.passesAfter(before); n != 1 {
		t.Errorf("the passes made %d versions", n)
	}
}

func TestALargePassOutlastsTheStoresWaitAndMayBeCompacted(t *testing.T) {
	t.Parallel()
	s := sceneOn(t, cluster.Options{StoreFlags: []string{"--confirm-timeout=10ms"}})
	s.write("t", "SELECT i, i AS folder FROM range(1100) r(i)", "PARTITION_BY folder")
	before := s.head()
	s.sync("t")
	s.check("SELECT count(*), sum(i * folder) FROM t")
	s.remove("t")
	s.write("t/all.parquet", "FROM t")
	s.sync("t")
	s.checkReads(1, "SELECT count(*), sum(i * folder) FROM t")
	if n := s.passesAfter(before); n != 2 {
		t.Errorf("two passes made %d versions", n)
	}
}

func TestAFileThatCannotBeReadStopsOnlyItsTableAndIsNamed(t *testing.T) {
	s := newScene(t, "--time", "t=n")
	s.write("t/a.parquet", "SELECT 1 AS n")
	s.sync("t")
	s.remove("t/a.parquet")
	s.write("t/bad.parquet", "SELECT 1000000 + i AS n, md5(i::VARCHAR) FROM range(500) r(i)", "COMPRESSION zstd")
	sound := s.bytes("t/bad.parquet")
	footer, _ := footerOf(sound)
	number := func(n uint64) []byte { return binary.LittleEndian.AppendUint64(nil, n) }
	for saying, damage := range map[string]func(b []byte) []byte{
		"cut short":            func(b []byte) []byte { return b[:len(b)/2] },
		"footer is damaged":    func(b []byte) []byte { copy(b[footer:], bytes.Repeat([]byte{0xff}, 40)); return b },
		"no server could load": func(b []byte) []byte { clear(b[4:200]); return b },
		"its times need":       func(b []byte) []byte { return bytes.ReplaceAll(b, number(1000499), number(1000100)) },
	} {
		s.save("t/bad.parquet", damage(bytes.Clone(sound)))
		s.write("other/a.parquet", fmt.Sprintf("SELECT '%s' AS words", saying))
		s.syncFails("t/bad.parquet", saying)
		s.read("other")
		s.check("FROM t")
		s.check("FROM other")
	}
	s.remove("t/bad.parquet")
	s.save("t/a.parquet", nil) // As an overwrite begins.
	s.syncFails("t/a.parquet")
	s.check("FROM t")
}

func TestAFolderThatIsAwayDropsNothingAndAnEmptiedOneDropsAll(t *testing.T) {
	s := newScene(t)
	s.write("t/a.parquet", "SELECT 1 AS n")
	s.write(".disk/b.parquet", "SELECT 2 AS n")
	testkit.Check(os.Symlink(s.path(".disk"), s.path("t/mounted")))
	s.sync()
	s.exec("CREATE TABLE t AS SELECT unnest([1, 2]) AS n")
	for _, c := range []struct {
		away, saying string
		leavesEmpty  bool
	}{
		{"", "no such file", false}, {"", "listing failed", true}, {"t", "listing failed", false}, {"t", "may not be mounted", true},
		{".disk", "listing failed", false}, {".disk", "may not be mounted", true},
	} {
		path, elsewhere := s.path(c.away), s.dir+"-away"
		testkit.Check(os.Rename(path, elsewhere))
		if c.leavesEmpty {
			testkit.Check(os.Mkdir(path, 0o750))
		}
		s.syncFails(c.saying)
		s.check("FROM t")
		testkit.Check(os.RemoveAll(path))
		testkit.Check(os.Rename(elsewhere, path))
	}
	s.remove("t/mounted")
	s.remove("t/a.parquet")
	s.sync()
	s.exec("TRUNCATE t")
	s.check("SELECT count(*), sum(n) FROM t")
}

func TestAnotherFolderEmptiesATableOnlyWithAMarker(t *testing.T) {
	s := newScene(t, "--table", "t")
	s.write("a.parquet", "SELECT 1 AS n")
	s.sync()
	testkit.Check(os.Rename(s.dir, s.dir+"-away"))
	testkit.Check(os.Mkdir(s.dir, 0o750))
	s.syncFails("may not be mounted")
	s.save("_SUCCESS", nil)
	if s.sync(); len(s.lines("t")) != 0 {
		t.Error("the table keeps its segment")
	}
}

func TestAPassLeavesAloneATableThatIsNotItsOwn(t *testing.T) {
	s := newScene(t)
	s.write("t/a.parquet", "SELECT 1 AS n")
	s.write(".other/t/b.parquet", "SELECT 2 AS n")
	s.sync("t")
	s.flags = []string{"--data", s.path(".other")}
	s.syncFails("x_sync_source")
	s.check("FROM t")
}

func TestASmallTableIsOnEveryServerUntilAnOperatorSaysOtherwise(t *testing.T) {
	t.Parallel()
	s := sceneOn(t, cluster.Options{Balancer: true}, "--time", "events=n")
	s.write("events/a.parquet", "SELECT 1 AS n")
	s.write("small/a.parquet", "SELECT 1 AS n")
	s.sync("events", "small")
	if events, small := s.lines("events")[0], s.lines("small")[0]; len(events.Replicas)+len(events.Offline) != 2 || len(small.Replicas)+len(small.Offline) != 3 {
		t.Errorf("got %+v and %+v", events, small)
	}
	reaches := func(servers int) {
		t.Helper()
		clustertest.Eventually(t, clustertest.Patience, func() error {
			if line := s.lines("small")[0]; len(line.Replicas) != servers {
				return fmt.Errorf("it is on %q", line.Replicas)
			}
			return nil
		})
		s.check("SELECT count(*) FROM events JOIN small USING (n)")
	}
	added := testkit.Must(s.cluster.Add(cluster.Server, "added"))
	testkit.Check(added.Start())
	reaches(4)
	clustertest.Apply(t, s.cluster, client.Op{Op: "drain", Server: added.Name})
	reaches(3)
	testkit.Check(added.Terminate(t.Context()))
	clustertest.Eventually(t, clustertest.Patience, func() error {
		_, err := s.cluster.Store().Apply(t.Context(), client.Change{Ops: []client.Op{{Op: "retire_server", Server: added.Name}}})
		return err
	})
	s.set("small", map[string]string{"replicas": "1"})
	before := s.head()
	if s.sync(); s.passesAfter(before) != 0 {
		t.Error("a pass changed the operator's setting")
	}
	reaches(1)
}
