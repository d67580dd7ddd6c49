package sql

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/sql/kafka/kafkatest"
	"github.com/tidemark/tidemark/internal/synced"
	"github.com/tidemark/tidemark/internal/testkit"
)

// ingested is a cluster with the table of a topic. Its records are numbered from 0, in the order in which they were acknowledged.
type ingested struct {
	t       *testing.T
	topic   *kafkatest.Cluster
	cluster *cluster.Cluster
	sealed  string
	env     []string
	// program, if set, is that of the next ingest, in place of the cluster's.
	program string
	// log reads that of the latest ingest.
	log func() string

	mu         sync.Mutex
	partitions int32
	// acknowledged has a time by which each record was.
	acknowledged []int64
}

// ingest runs that command until kill.
func (in *ingested) ingest(flags ...string) (kill func()) {
	log := testkit.Must(os.Create(filepath.Join(in.t.TempDir(), "log")))
	defer log.Close()
	in.log = func() string { return string(testkit.Must(os.ReadFile(log.Name()))) }
	cmd := exec.Command(cmp.Or(in.program, in.cluster.Binary()), "ingest", "--dir", in.cluster.Dir(), "--kafka", in.topic.Brokers()+"/clicks", "--seal-to", in.sealed, "--seal-age=700ms", "--seal-size=2KiB")
	cmd.Args = append(cmd.Args, flags...)
	cmd.Stderr, cmd.Env = log, slices.Concat(os.Environ(), in.env, []string{"TMPDIR=" + in.t.TempDir()})
	testkit.Check(cmd.Start())
	kill = sync.OnceFunc(func() { _, _ = cmd.Process.Kill(), cmd.Wait() }) // Being killed is how it ends.
	read := in.log
	in.t.Cleanup(func() {
		if kill(); in.t.Failed() {
			in.t.Logf("an ingest's log:\n%s", read())
		}
	})
	return kill
}

// produce writes the next record, with any more fields.
func (in *ingested) produce(fields string) {
	in.mu.Lock()
	defer in.mu.Unlock()
	n := len(in.acknowledged)
	in.topic.Produce(int32(n)%in.partitions, fmt.Sprintf(`{"n":%d%s}`, n, fields))
	in.acknowledged = append(in.acknowledged, time.Now().UnixMilli())
}

func (in *ingested) ask(sql string) reply {
	return testkit.Must(post(in.cluster.Manifest().Gateways[0].URL, map[string]any{"sql": sql}))
}

// audit fails the test if an answer has a record twice, or lacks one from before its progress. It returns that progress.
func (in *ingested) audit() int64 {
	r := in.ask("SELECT n FROM clicks")
	if r.Status != "complete" {
		return 0
	}
	found := map[any]int{}
	for _, row := range r.Rows {
		if found[row[0]]++; found[row[0]] > 1 {
			in.t.Errorf("version %d has record %v twice", r.Version, row[0])
		}
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	for n, by := range in.acknowledged {
		if by <= r.Progress && found[json.Number(fmt.Sprint(n))] == 0 {
			in.t.Errorf("version %d lacks record %d, from %d ms before its progress", r.Version, n, r.Progress-by)
		}
	}
	return r.Progress
}

// await returns once an answer has all that has been acknowledged, and sealed files have been committed since the call.
func (in *ingested) await(sealing bool) {
	in.t.Helper()
	now, before := time.Now().UnixMilli(), in.ask("SELECT count(*) FROM clicks").Segments
	clustertest.Eventually(in.t, clustertest.Patience, func() error {
		progress, r := in.audit(), in.ask("SELECT count(n) FROM clicks")
		if in.t.Failed() {
			in.t.FailNow()
		}
		if progress < now || sealing && r.Segments < max(before, int(in.partitions))+2 {
			return fmt.Errorf("the progress is %d ms short, or no file has been sealed since it had %d segments: %+v", now-progress, before, r)
		}
		return nil
	})
}

func (in *ingested) set(setting, value string) {
	clustertest.Apply(in.t, in.cluster, client.Op{Op: client.OpTable, Segment: client.Segment{Table: "clicks"}, Settings: map[string]string{setting: value}})
}

// awaitMark waits for the table to be stuck for some cause, or with "" to be well.
func (in *ingested) awaitMark(why string) {
	in.t.Helper()
	clustertest.Eventually(in.t, clustertest.Patience, func() error {
		r := in.ask("SELECT count(*) FROM clicks")
		well := r.Status == "complete" && r.Sync == nil
		stuck := len(r.Sync) == 1 && r.Sync[0].State == synced.Stuck && r.Sync[0].Since > 0 && strings.Contains(r.Sync[0].Why, why)
		if why == "" && !well || why != "" && !stuck {
			return fmt.Errorf("want a mark of %q: %+v", why, r)
		}
		return nil
	})
}

func TestATopicsRecordsCountOnceThroughKillsAndNewPartitionsAndNoneIsPassedInSilence(t *testing.T) {
	t.Parallel()
	in := &ingested{t: t, topic: kafkatest.Start(t, 2), partitions: 2, sealed: t.TempDir()}
	in.cluster = start(t, cluster.Options{Stores: 1, Routers: 1, Servers: 3, ServerFlags: []string{"--kafka", in.topic.Brokers()}})
	killFirst := in.ingest() // The topic is still empty.
	clustertest.Eventually(t, clustertest.Patience, func() error {
		if r := in.ask("SELECT count(*) FROM clicks"); r.Status != "complete" {
			return fmt.Errorf("%+v", r)
		}
		return nil
	})
	ctx, cancel := context.WithCancel(t.Context())
	var traffic sync.WaitGroup
	var audits atomic.Int64
	stopTraffic := func() { cancel(); traffic.Wait() }
	defer stopTraffic()
	traffic.Go(func() {
		for backoff.Sleep(ctx, 10*time.Millisecond) {
			in.produce("")
		}
	})
	traffic.Go(func() {
		for backoff.Sleep(ctx, 50*time.Millisecond) {
			if in.audit() > 0 {
				audits.Add(1)
			}
		}
	})
	in.await(true)

	// Two at once, and then none while the topic grows and a server is killed.
	killSecond := in.ingest()
	in.topic.ShufflePartitionLeaders()
	in.await(true)
	killFirst()
	killSecond()
	in.mu.Lock()
	in.topic.Grow(3)
	in.partitions = 3
	in.mu.Unlock()
	server := in.cluster.Node("server:0")
	server.Kill()
	in.produce(`,"page":"/new"`)
	killThird := in.ingest()
	testkit.Check(server.Start())
	in.await(true)
	stopTraffic()
	t.Logf("%d answers were checked against %d records", audits.Load(), len(in.acknowledged))

	in.topic.Produce(1, `{"n":"seven"}`)
	in.produce("")
	in.awaitMark("x_kafka_bad_records=set_aside")
	in.set("x_kafka_bad_records", "set_aside")
	in.awaitMark("")
	in.await(false)
	clustertest.Eventually(t, clustertest.Patience, func() error {
		for _, path := range testkit.Must(filepath.Glob(in.sealed + "/clicks/_set_aside/*.jsonl")) {
			if strings.Contains(string(testkit.Must(os.ReadFile(path))), "seven") {
				return nil
			}
		}
		return os.ErrNotExist
	})
	in.expect("SELECT [count(*), count(page)]::VARCHAR FROM clicks", fmt.Sprintf("[%d, 1]", len(in.acknowledged)))

	// The topic is made again. All rows are sealed first, since the ingest that could have rescued others is killed.
	clustertest.Eventually(t, clustertest.Patience, func() error { return in.checkSealed(len(in.acknowledged)) })
	killThird()
	in.topic.Remake(1)
	in.topic.Produce(0, `{"n":-1}`)
	in.ingest()
	in.awaitMark("made again")
	in.set("x_kafka_skip_lost", "true")
	in.awaitMark("")
	in.expect("SELECT [count(*), min(n)]::VARCHAR FROM clicks", fmt.Sprintf("[%d, -1]", len(in.acknowledged)+1))
}

func (in *ingested) expect(sql, want string) {
	in.t.Helper()
	clustertest.Eventually(in.t, clustertest.Patience, func() error {
		if r := in.ask(sql); r.Status != "complete" || r.Rows[0][0] != want {
			return fmt.Errorf("want %s: %+v", want, r)
		}
		return nil
	})
}

// checkSealed compares the rows of the table's sealed segments.
func (in *ingested) checkSealed(want int) error {
	lines, rows := testkit.Must(in.cluster.Store().TablePlacement(in.t.Context(), "clicks", nil)), 0
	defer lines.Close()
	for line, err := range lines.All() {
		testkit.Check(err)
		rows += int(line.Rows)
	}
	if rows != want {
		return fmt.Errorf("%d of %d rows are sealed", rows, want)
	}
	return nil
}

func TestOneFlagOfUpMakesATableOfWhatKcatProduces(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("kcat"); err != nil {
		t.Skip("it needs kcat")
	}
	clustertest.Reserve(t)
	topic, dir := kafkatest.Start(t, 2), clustertest.Dir(t)
	produce := func(codec, lines string) {
		cmd := exec.CommandContext(t.Context(), "kcat", "-P", "-b", topic.Brokers(), "-t", kafkatest.Topic, "-z", codec)
		cmd.Stdin = strings.NewReader(lines)
		if out, err := cmd.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
	}
	produce("gzip", strings.Repeat(`{"ts":"2024-03-08T10:00:00Z","ms":3}`+"\n", 100))
	m, _ := up(t, dir, "--kafka", topic.Brokers()+"/clicks", "--time", "clicks=ts", "--servers", "2", "--stores", "1")
	produce("zstd", strings.Repeat(`{"ts":"2024-03-09T10:00:00Z","ms":4}`+"\n", 100))
	clustertest.Eventually(t, clustertest.Patience, func() error {
		r := testkit.Must(post(m.Gateways[0].URL, map[string]any{"sql": "SELECT day(ts), sum(ms) FROM clicks GROUP BY 1 ORDER BY 1"}))
		if got := fmt.Sprint(r.Rows); got != "[[8 300] [9 400]]" {
			return fmt.Errorf("%+v", r)
		}
		return nil
	})
}
