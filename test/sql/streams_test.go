package sql

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sort"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/sql/sqltest"
	"github.com/tidemark/tidemark/internal/testkit"
)

const streamHeader = `{"n":"BIGINT","tenant":"INTEGER","ts":"TIMESTAMP"}` + "\n"

// feed is the table "live", of a stream with a partition for each of two tenants. Each partition numbers its rows from 0.
// Row n is of second n, but every tenth is a minute late.
type feed struct {
	*scene
	// links has each server's own way to the streams, so that one can be stalled.
	links string

	mu        sync.Mutex
	entered   [2][]entry
	committed [2]int
}

// entry says by when a row was in its stream, and where it ends.
type entry struct{ by, end int64 }

func newFeed(t *testing.T, flags ...string) *feed {
	t.Parallel()
	f, nodes := &feed{links: t.TempDir()}, map[string]cluster.NodeOptions{}
	for i := range 3 {
		nodes[fmt.Sprint("server:", i)] = cluster.NodeOptions{Flags: []string{"--streams", f.link(i)}}
	}
	f.scene = sceneOn(t, cluster.Options{Nodes: nodes}, flags...)
	for i := range 3 {
		testkit.Check(os.Symlink(f.path("_streams"), f.link(i)))
	}
	ops := []client.Op{{Op: client.OpTable, Segment: client.Segment{Table: "live"}, FromRows: true,
		Settings: map[string]string{"partition_function": "modulo", "partition_count": "2", "max_lag": "2s"}}}
	for part := range 2 {
		f.save(fmt.Sprint("_streams/", part), []byte(streamHeader))
		ops = slices.Insert(ops, 0, client.Op{Op: client.OpAdd, Segment: f.growing("live", part, 0)})
	}
	clustertest.Apply(t, f.cluster, ops...)
	testkit.Must(f.command("columns", "live", f.path("_streams/0"), "--time=ts", "--key=tenant").Output())
	return f
}

func (f *feed) link(server int) string { return filepath.Join(f.links, fmt.Sprint(server)) }

func (f *feed) growing(table string, part int, offset int64) client.Segment {
	uri, servers := fmt.Sprint(part, "#", offset), f.cluster.Nodes(cluster.Server)
	return client.Segment{
		Table: table, Name: uri, URI: uri, Growing: true, Partition: new(int32(part)), Content: uri + "?key=tenant&scheme=modulo/2",
		Replicas: []string{servers[part].Name, servers[2].Name},
	}
}

func timeOfRow(n int) time.Time {
	if n%10 == 0 {
		n -= 60
	}
	return time.Unix(int64(n), 0).UTC()
}

func rowsBetween(part, from, to int) string {
	return fmt.Sprintf("SELECT n, %d AS tenant, epoch_ms(1000 * if(n %% 10 = 0, n - 60, n)) AS ts FROM range(%d, %d) r(n)", part, from, to)
}

func both(from, to int) string {
	return rowsBetween(0, from, to) + " UNION ALL " + rowsBetween(1, from, to)
}

func (f *feed) produce(rows int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for part := range f.entered {
		file := testkit.Must(os.OpenFile(f.path(fmt.Sprint("_streams/", part)), os.O_APPEND|os.O_WRONLY, 0))
		for range rows {
			n := len(f.entered[part])
			testkit.Must(fmt.Fprintf(file, `{"n":%d,"tenant":%d,"ts":%q}`+"\n", n, part, timeOfRow(n).Format(time.RFC3339)))
			f.entered[part] = append(f.entered[part], entry{time.Now().UnixMilli(), testkit.Must(file.Stat()).Size()})
		}
		testkit.Check(file.Close())
	}
}

func (f *feed) entries(part int) []entry {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.entered[part]
}

// commit swaps a growing segment for a sealed one and its successor, which meet at the stream's end.
func (f *feed) commit(part int) {
	f.produce(1)
	entered := f.entries(part)
	from, to, offset := f.committed[part], len(entered), int64(0)
	if from > 0 {
		offset = entered[from-1].end
	}
	name := fmt.Sprintf("_sealed/%d-%d", part, to)
	f.write(name, rowsBetween(part, from, to))
	next := f.growing("", part, entered[to-1].end)
	sealed := client.Segment{
		Name: name, URI: f.path(name), Rows: int64(to - from), Partition: next.Partition, Replicas: next.Replicas,
		Start: new(int64(from-60) * 1000), End: new(int64(to) * 1000), Content: fmt.Sprintf("%x?time=ts&key=tenant&scheme=modulo/2", sha256.Sum256(f.bytes(name))),
	}
	clustertest.Apply(f.t, f.cluster, client.Op{Op: client.OpReplace, Segment: client.Segment{Table: "live"}, Drop: []string{f.growing("", part, offset).Name}, Add: []client.Segment{sealed, next}})
	f.committed[part] = to
}

// judge wants each tenant's rows from 0 on, with none left out or doubled, and all that had entered by the answer's progress.
func (f *feed) judge(r reply, tenants ...int) error {
	found := map[int]int{}
	for _, row := range r.Rows {
		if row[1] != row[2] || row[1] != row[3] {
			return errors.New("a row is left out or doubled")
		}
		found[testkit.Must(strconv.Atoi(fmt.Sprint(row[0])))] = testkit.Must(strconv.Atoi(fmt.Sprint(row[1])))
	}
	for _, tenant := range tenants {
		entered := f.entries(tenant)
		if due := sort.Search(len(entered), func(i int) bool { return entered[i].by > r.Progress }); found[tenant] < due || r.Progress == 0 {
			return fmt.Errorf("tenant %d had %d rows by the progress", tenant, due)
		}
	}
	return nil
}

const tally = "SELECT tenant, count(*), count(DISTINCT n), max(n) + 1 FROM live WHERE tenant IN (%d, 1) GROUP BY tenant"

func TestADashboardOnAStreamIsRightThroughCommitsAStallAndAKill(t *testing.T) {
	f := newFeed(t)
	ctx, calm := context.WithCancel(t.Context())
	var actors sync.WaitGroup
	defer actors.Wait()
	defer calm()
	actors.Go(func() {
		for backoff.Sleep(ctx, 10*time.Millisecond) {
			f.produce(3)
		}
	})
	var answers atomic.Int64
	for tenant := range 2 {
		actors.Go(func() {
			for backoff.Sleep(ctx, 5*time.Millisecond) {
				r, err := post(f.cluster.Manifest().Gateways[0].URL, map[string]any{"sql": fmt.Sprintf(tally, tenant), "min_version": f.head()})
				if err = errors.Join(err, f.judge(r, tenant, 1)); err != nil {
					t.Errorf("%v: %+v", err, r)
				}
				answers.Add(1)
			}
		})
	}
	// awaitOnline also lets the dashboard see that state.
	awaitOnline := func(part int, online bool) {
		t.Helper()
		enough := answers.Load() + 30
		clustertest.Eventually(t, clustertest.Patience, func() error {
			lines := f.lines("live")
			line := lines[slices.IndexFunc(lines, func(l client.Segment) bool { return l.Growing && int(*l.Partition) == part })]
			if slices.Contains(line.Replicas, f.cluster.Nodes(cluster.Server)[part].Name) != online || answers.Load() < enough {
				return fmt.Errorf("after %d answers the segment is %+v", answers.Load(), line)
			}
			return nil
		})
	}
	for i := range 4 {
		f.commit(i % 2)
		awaitOnline(i%2, true)
	}

	t.Log("one server's consumer stalls, and comes back")
	testkit.Check(os.Remove(f.link(0)))
	awaitOnline(0, false)
	f.commit(1)
	testkit.Check(os.Symlink(f.path("_streams"), f.link(0)))
	awaitOnline(0, true)

	t.Log("another server is killed, and reads its stream again")
	testkit.Must(f.cluster.Inject(t.Context(), "kill", "server:1", 500*time.Millisecond))
	f.commit(0)
	clustertest.Settle(t, f.cluster)
	awaitOnline(1, true)
	calm()
	actors.Wait()

	f.commit(0)
	f.commit(1)
	f.exec("CREATE TABLE live AS " + both(0, f.committed[1]))
	f.checkReads(4+1, "SELECT count(*), median(n), min(ts) FROM live WHERE tenant = 1")
	f.check("SELECT tenant, sum(n) FROM live WHERE ts < '1970-01-01' GROUP BY ALL")
}

func TestAFolderAndAStreamAreOneHybridTableAndNoPassDropsOrDoublesARow(t *testing.T) {
	f := newFeed(t, "--time=history=ts")
	f.exec("CREATE TABLE clicks AS SELECT *, NULL::VARCHAR AS note FROM (" + both(0, 300) + ")")
	f.write("history/a.parquet", "FROM clicks WHERE epoch(ts) < 100")
	f.sync()
	f.set("clicks", map[string]string{"history_table": "history", "live_table": "live", "handover": "time", "boundary": "100000"})
	f.produce(149)
	f.commit(0)
	f.produce(150)
	whole := func() {
		t.Helper()
		// Another replica may be a poll behind, but never wrong.
		for _, sql := range []string{"FROM clicks", "SELECT count(*), sum(n) FROM clicks WHERE tenant = 1 AND ts >= '1970-01-01 00:01:00'"} {
			q := sqltest.Query{SQL: sql}
			clustertest.Eventually(t, clustertest.Patience, func() error { return f.ask(q).differs(f.plain(q)) })
		}
	}
	whole()

	t.Log("a pass adds history that the stream has too, and then the boundary passes it")
	f.write("history/b.parquet", "FROM clicks WHERE epoch(ts) >= 100 AND epoch(ts) < 200")
	f.sync()
	whole()
	clustertest.Apply(t, f.cluster, client.Cover("clicks", 100_000, 200_000))
	whole()

	t.Log("columns are refused where they would outdate bounds, or belong to another")
	for table, saying := range map[string]string{"live": "of other columns", "history": "a table of its own", "clicks": "its halves"} {
		if out, err := f.command("columns", table, f.path("_streams/0"), "--time=n").CombinedOutput(); err == nil || !strings.Contains(string(out), saying) {
			t.Errorf("%s: %v\n%s", table, err, out)
		}
	}

	t.Log("no pass takes a table that has a stream")
	f.write("plain/a.parquet", both(0, 1))
	f.sync()
	stream := f.growing("plain", 0, 0)
	stream.Partition = nil
	clustertest.Apply(t, f.cluster, client.Op{Op: client.OpAdd, Segment: stream})
	f.write("live/a.parquet", both(0, 1))
	f.syncFails(`"live": it has a growing segment`, `"plain": it has a growing segment`)
	whole()
}
