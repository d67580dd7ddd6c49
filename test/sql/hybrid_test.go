package sql

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/sql/sqltest"
)

// reload has every growing replica read its stream to the end, as a load does, and returns a progress that all have passed.
func (f *feed) reload() (progress int64) {
	progress = time.Now().UnixMilli() - 1
	f.awaitWord(progress)
	for _, line := range f.lines("live") {
		if old := line.Name; line.Growing {
			line.Table, line.Name, line.Replicas, line.Offline = "", old+" again", slices.Concat(line.Replicas, line.Offline), nil
			f.replace([]string{old}, line)
		}
	}
	return progress
}

// joinBySegments makes the hybrid table "clicks".
func (f *feed) joinBySegments() {
	f.set("clicks", map[string]string{"history_table": "history", "live_table": "live", "handover": "segments"})
}

// cutEvery replaces the sealed segments by ones that are cut at each multiple of so many seconds.
func (f *feed) cutEvery(span int) {
	for part := range 2 {
		var cuts []client.Segment
		for from := -span; from < f.committed[part]; from += span {
			cut := f.seal(part, from, from+span, during(from, from+span, rowsBetween(part, 0, f.committed[part])))
			cut.Start = new(int64(from) * 1000)
			cuts = append(cuts, cut)
		}
		f.replace(f.sealed(part), cuts...)
	}
}

func during(from, to int, rows string) string {
	return fmt.Sprintf("FROM (%s) WHERE epoch(ts) >= %d AND epoch(ts) < %d", rows, from, to)
}

// build syncs some rows into the table "built". Its one file has the same name each time, as a job's has.
func (f *feed) build(rows string) {
	f.t.Helper()
	f.files++
	folder := fmt.Sprint("_built/", f.files)
	f.write(folder+"/part-0.parquet", rows)
	if out, err := f.command("sync", "--data", f.path(folder), "--table=built", "--time=built=ts").CombinedOutput(); err != nil {
		f.t.Fatalf("%v\n%s", err, out)
	}
}

// trySwap swaps the table "built" in for a period of seconds.
func (f *feed) trySwap(from, to int, flags ...string) (string, error) {
	period := []string{"swap", "clicks", "--from-table=built", fmt.Sprint("--start=", 1000*from), fmt.Sprint("--end=", 1000*to)}
	out, err := f.command("table", append(period, flags...)...).CombinedOutput()
	return string(out), err
}

// swap returns the live half's side table.
func (f *feed) swap(from, to int, flags ...string) (side string) {
	f.t.Helper()
	out, err := f.trySwap(from, to, flags...)
	if err != nil {
		f.t.Fatalf("%v\n%s", err, out)
	}
	return regexp.MustCompile(`live_aside_\d+`).FindString(out)
}

func TestHistoryThatWasBuiltApartTakesOverAPeriodAndLosesNoLateRow(t *testing.T) {
	f := newFeed(t)
	f.joinBySegments()
	refused := func(why string, from, to int, flags ...string) {
		t.Helper()
		if out, err := f.trySwap(from, to, flags...); err == nil || !strings.Contains(out, why) {
			t.Errorf("want a refusal with %q, got %v\n%s", why, err, out)
		}
	}
	// The job ran when 105 rows had come. So it lacks rows 110 to 150, which are late.
	f.produce(150)
	f.build(during(0, 100, both(0, 105)))
	refused("has been growing, and has", 0, 100)
	f.commit(0)
	f.commit(1)
	refused("straddles", 0, 100)
	f.cutEvery(100)
	refused("is not within the period", 0, 50)
	refused("--fewer-rows", 0, 100)
	side := f.swap(0, 100, "--fewer-rows")

	f.exec("CREATE TABLE " + side + " AS " + during(0, 100, both(0, 152)))
	f.check("FROM " + side)
	f.exec("CREATE TABLE clicks AS FROM (" + both(0, 152) + ") WHERE n NOT IN (110, 120, 130, 140, 150)")
	f.reload()
	f.check("FROM clicks")

	t.Log("a row that comes later is read, and so is its commit")
	late := f.seal(0, 200, 201, "SELECT 999 AS n, 0 AS tenant, epoch_ms(5000) AS ts")
	late.Table, late.Start, late.End = "live", new(int64(5000)), new(int64(5001))
	clustertest.Must(t, f.addLate(late))
	f.exec("INSERT INTO clicks VALUES (999, 0, epoch_ms(5000))")
	f.check("FROM clicks")

	t.Log("the period is built again, with all of its rows")
	f.build(during(0, 100, both(0, 152)) + " UNION ALL SELECT 999, 0, epoch_ms(5000)")
	f.reload()
	f.swap(0, 100)
	f.exec("INSERT INTO clicks FROM (" + both(0, 152) + ") WHERE n IN (110, 120, 130, 140, 150)")
	f.check("FROM clicks")
}

func TestAFirstSwapIsRefusedIfItsTimeIsNotTheLiveHalfs(t *testing.T) {
	f := newFeed(t)
	f.joinBySegments()
	f.build("SELECT * REPLACE (ts::TIMESTAMP_NS AS ts) FROM (" + during(0, 100, both(0, 50)) + ")")
	f.reload()
	if out, err := f.trySwap(0, 100); err == nil || !strings.Contains(out, "could no longer be read") {
		t.Errorf("%v\n%s", err, out)
	}
}

// addLate adds a segment as its writer must, once its time has been rebuilt.
func (f *feed) addLate(s client.Segment) error {
	_, err := f.cluster.Store().Apply(f.t.Context(), client.Change{IfVersion: new(f.head()), Ops: []client.Op{{Op: client.OpAdd, Segment: s}}})
	return err
}

func TestAFolderAndAStreamAreOneHybridTableAndNoPassDropsOrDoublesARow(t *testing.T) {
	f := newFeed(t, "--time=history=ts")
	f.exec("CREATE TABLE clicks AS SELECT *, NULL::VARCHAR AS note FROM (" + both(-300, -200) + " UNION ALL " + both(0, 300) + ")")
	f.write("history/a.parquet", "FROM clicks WHERE n < 0")
	f.sync()
	f.joinBySegments()
	f.produce(149)
	f.commit(0)
	f.produce(150)
	f.reload()
	whole := func() {
		t.Helper()
		f.check("FROM clicks")
		f.check("SELECT count(*), sum(n) FROM clicks WHERE tenant = 1 AND ts >= '1970-01-01 00:01:00'")
	}
	whole()

	t.Log("no pass adds history that the stream has too, and no swap gives it history that a pass would drop")
	f.write("history/b.parquet", "FROM clicks WHERE epoch(ts) >= 100 AND epoch(ts) < 200")
	f.syncFails("may count twice")
	f.remove("history/b.parquet")
	f.sync()
	f.build(during(100, 200, both(0, 300)))
	if out, err := f.trySwap(100, 200); err == nil || !strings.Contains(out, "still synced") {
		t.Errorf("%v\n%s", err, out)
	}
	whole()

	t.Log("once the history is no folder's, no pass advises to give it back")
	f.set("history", map[string]string{"x_sync_source": ""})
	f.syncFails("no longer follows")
	f.set("history", map[string]string{"x_sync_source": f.path("history")})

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

// The history takes one period after another over, while the stream grows.
func TestAHybridTableCountsEachRowOnceUnderFaults(t *testing.T) {
	const span, rows = 100, 1700
	f := newFeed(t)
	f.exec("CREATE TABLE clicks AS " + both(0, rows))
	f.produce(rows)
	f.commit(1)
	f.commit(0)
	f.produce(span)
	f.cutEvery(span)
	f.joinBySegments()
	f.build(during(0, span, "FROM clicks"))
	f.swap(0, span)
	progress := f.reload()
	joined := f.head()

	ctx, calm := context.WithCancel(t.Context())
	var actors, faults sync.WaitGroup
	defer actors.Wait()
	defer faults.Wait()
	defer calm()
	actors.Go(func() {
		for backoff.Sleep(ctx, 10*time.Millisecond) {
			f.produce(1)
		}
	})
	// Each gateway is asked for the tally, and for ranges that end before the time of any new row. judged has each asker's last version.
	var judged [4]atomic.Uint64
	for i := range judged {
		actors.Go(func() {
			for random := rand.New(rand.NewPCG(1, uint64(i))); backoff.Sleep(ctx, 5*time.Millisecond); {
				sql, judge := fmt.Sprintf(tally, "clicks", 0), func(r reply) error {
					return errors.Join(f.judge(r, 0, 1), f.judge(reply{Rows: r.Rows, Progress: progress}, 0, 1))
				}
				if from := random.IntN(rows) - 60; i >= 2 {
					sql = fmt.Sprintf("FROM clicks WHERE ts >= epoch_ms(%d) AND ts < epoch_ms(%d)", 1000*from, 1000*min(from+random.IntN(rows/2), rows-60))
					judge = func(r reply) error { return r.differs(f.plain(sqltest.Query{SQL: sql})) }
				}
				r, err := post(f.cluster.Manifest().Gateways[i%2].URL, map[string]any{"sql": sql, "min_version": joined, "timeout_ms": 2000})
				if err != nil || r.Status == "refused" {
					continue
				}
				if err := judge(r); err != nil {
					t.Errorf("at version %d: %s\n%v", r.Version, sql, err)
					return
				}
				judged[i].Store(r.Version)
			}
		})
	}
	// awaitJudged lets every asker see each step, so that no run can show too little.
	awaitJudged := func() {
		t.Helper()
		head := f.head()
		clustertest.Eventually(t, clustertest.Patience, func() error {
			for i := range judged {
				if judged[i].Load() < head && !t.Failed() {
					return fmt.Errorf("asker %d has no answer at version %d", i, head)
				}
			}
			return nil
		})
	}
	advance := func(from int) {
		f.build(during(from, from+span, "FROM clicks"))
		awaitJudged()
		side := f.swap(from, from+span)
		awaitJudged()
		clustertest.Apply(t, f.cluster, client.Op{Op: client.OpDropTable, Segment: client.Segment{Table: side}})
		awaitJudged()
	}
	for i, fault := range []struct {
		kind, target string
		length       time.Duration
	}{
		{"kill", "server:0", 2 * time.Second}, {"pause", "server:2", 3 * time.Second}, {"kill", "store:leader", time.Second},
		{"wipe", "server:1", time.Second}, {"wipe", "router:0", 500 * time.Millisecond},
	} {
		faults.Go(func() {
			if _, err := f.cluster.Inject(t.Context(), fault.kind, fault.target, fault.length); err != nil {
				t.Errorf("%v: %v", fault, err)
			}
		})
		for step := range 3 {
			advance(span * (3*i + step + 1))
		}
		faults.Wait()
	}
	clustertest.Settle(t, f.cluster)
	awaitJudged()
}
