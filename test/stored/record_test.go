package stored

import (
	"archive/zip"
	"bytes"
	"encoding/json"
	"errors"
	"flag"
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
	"github.com/tidemark/tidemark/internal/protocol/feedwire"
)

var (
	recorder    = flag.String("record", "", "a released tidemark, named for its commit, whose stored data to add to testdata")
	sqlRecorder = flag.String("record-sql", "", "as -record, for tidemark-sql")
)

// repeated is the last change that a recording commits.
func repeated(base *uint64) client.Change {
	return client.Change{ID: "once", Base: base, Ops: []client.Op{add("events", "last", "server-001")}}
}

func add(table, name string, replicas ...string) client.Op {
	return client.Op{Op: client.OpAdd, Segment: client.Segment{Table: table, Name: name, Rows: 7, Replicas: replicas}}
}

// variety is changes that between them store every kind of fact.
func variety(t *testing.T, tag string) [][]client.Op {
	var orders []client.Op
	for i := range 300 { // Several leaves.
		op := add("orders", fmt.Sprintf("orders__%d__%s__%d", i%4, tag, i), "server-000", "server-001")
		op.Start, op.End, op.Partition, op.Rows = new(int64(i)*1000), new(int64(i)*1000+1500), new(int32(i%4)), int64(i*i)
		orders = append(orders, op)
	}
	scheme := map[string]string{"partition_function": "murmur2", "partition_count": "4"}
	growing, outside := add("events", "growing é "+tag, "server-000"), "outside-"+tag
	growing.Op, growing.Start = client.OpPut, new(int64(-5))
	sourced, file := add("events", "sourced-"+tag, "server-000", "server-001"), filepath.Join(t.TempDir(), "data")
	must(t, os.WriteFile(file, []byte(tag), 0o600))
	sourced.Content, sourced.URI = tag, "file://"+file // The stubs give it a digest.
	at := func(op client.Op) client.Segment { return client.Segment{Table: op.Table, Name: op.Name} }
	return [][]client.Op{
		append(orders, client.Op{Op: client.OpTable, Segment: client.Segment{Table: "orders"}, Settings: scheme, FromRows: true}),
		{sourced},
		{growing, add("gone", tag, "server-000"), add("emptied", tag, "server-001")},
		{{Op: client.OpServer, Server: "retired-" + tag, State: client.Down}},
		{{Op: client.OpServer, Server: outside, State: client.Draining, Address: outside + ".invalid:1", Zone: new("east"), Tier: new("cold")}},
		{add("far", tag, outside), add("far", "offline-"+tag, outside)},
		{{Op: client.OpReplica, Segment: client.Segment{Table: "far", Name: "offline-" + tag}, Server: outside, State: client.Offline}},
		{{Op: client.OpRetireServer, Server: "retired-" + tag}},
		{{Op: client.OpTable, Segment: client.Segment{Table: "orders"}, FromRows: true, Settings: map[string]string{"x_" + tag: "kept", "partition_function": "murmur2", "partition_count": "4", "replicas": "2"}}},
		{{Op: client.OpMove, Segment: at(growing), From: "server-000", To: "server-001"}},
		{{Op: client.OpReplace, Segment: client.Segment{Table: "orders"}, Drop: []string{orders[1].Name, orders[2].Name}, Add: []client.Segment{add("", "merged-"+tag, "server-000").Segment}}},
		{{Op: client.OpDrop, Segment: client.Segment{Table: "emptied", Name: tag}}},
		{{Op: client.OpDropTable, Segment: client.Segment{Table: "gone"}}},
	}
}

// specialTables makes a hybrid table, and a keyed stream.
func specialTables() [][]client.Op {
	day := func(table string, n int64) client.Op {
		op := add(table, fmt.Sprint("day-", n), "server-000", "server-001")
		op.Start, op.End = new(n*1000), new(n*1000+1000)
		return op
	}
	set := func(table string, settings map[string]string) client.Op {
		return client.Op{Op: client.OpTable, Segment: client.Segment{Table: table}, Settings: settings}
	}
	released := clustertest.ReleasedTables("server-000", "server-001")
	return [][]client.Op{
		{day("visits_history", 1), day("visits_history", 2), day("visits_live", 3)},
		{set("visits", map[string]string{"history_table": "visits_history", "live_table": "visits_live", "handover": "segments"})},
		released[len(released)-1],
	}
}

// TestRecord has every kind of fact written twice: into the store's checkpoint,
// behind a trimmed log, and into the log after it.
func TestRecord(t *testing.T) {
	if *recorder == "" {
		t.Skip("needs -record")
	}
	opts := shape(*recorder, clustertest.Dir(t), 1)
	opts.StoreFlags, opts.RouterFlags = []string{"--log-keep=5", "--grace=1s"}, []string{"--checkpoint-every=100ms"}
	c := clustertest.Start(t, opts)
	member, router := c.Node("store:0"), c.Node("router:0")
	for _, ops := range append(variety(t, "first"), specialTables()...) {
		clustertest.Apply(t, c, ops...)
	}
	clustertest.Eventually(t, clustertest.Patience, func() error {
		f := observe(t, c)
		if f.Oldest == 0 || clustertest.Metric(t, c, member, "tidemark_store_checkpoints_total") == 0 {
			return errors.New("the log is not trimmed")
		}
		if slices.ContainsFunc(slices.Concat(f.Holdings...), func(h client.Holding) bool { return h.State == client.Released }) {
			return errors.New("the servers have not unloaded what was dropped")
		}
		return nil
	})
	member.Configure(func(o *cluster.NodeOptions) { o.Flags = append(o.Flags, "--log-keep=100000", "--grace=1h") })
	must(t, member.Terminate(t.Context()))
	must(t, member.Start())
	clustertest.Settle(t, c)
	var staged []client.Op // Too large for one write to etcd.
	for i := range 160 {
		staged = append(staged, add("far", fmt.Sprint(i, strings.Repeat(string(rune('a'+i%26)), 1000)), "outside-first"))
	}
	for _, ops := range append(variety(t, "second"), staged) {
		clustertest.Apply(t, c, ops...)
	}
	base := new(observe(t, c).Version)
	head, err := c.Store().Apply(t.Context(), repeated(base))
	must(t, err)
	clustertest.Eventually(t, clustertest.Patience, func() error {
		data, _ := os.ReadFile(filepath.Join(router.Dir, "checkpoint"))
		saved, _, _ := feedwire.ReadCheckpoint(bytes.NewReader(data), c.Identity(), nil)
		if saved.Version != head || floorOf(router.Dir, c.Identity()) != head {
			return errors.New("the router has not saved the head")
		}
		return nil
	})
	want, err := json.Marshal(recording{observe(t, c), base})
	must(t, err)
	if out, err := exec.CommandContext(t.Context(), c.Binary(), "backup", filepath.Join(c.Dir(), backupFile), "--stores", member.URL).CombinedOutput(); err != nil {
		t.Fatalf("backup: %v\n%s", err, out)
	}
	must(t, os.WriteFile(filepath.Join(c.Dir(), wantFile), want, 0o600))
	save(t, c, filepath.Join("testdata", filepath.Base(*recorder)+".zip"))
}

// save kills a cluster, and makes an archive of its folder.
func save(t *testing.T, c *cluster.Cluster, path string) {
	c.Kill()
	spare, _ := filepath.Glob(filepath.Join(c.Node("store:0").Dir, "etcd/member/wal/*.tmp")) // 64 MB of zeros.
	for _, name := range []string{"logs", "cuts", "saved", "lock", "control.json", cluster.ManifestFile} {
		spare = append(spare, filepath.Join(c.Dir(), name))
	}
	for _, path := range spare {
		must(t, os.RemoveAll(path))
	}
	out, err := os.Create(path)
	must(t, err)
	archive := zip.NewWriter(out)
	must(t, errors.Join(archive.AddFS(os.DirFS(c.Dir())), archive.Close(), out.Close()))
}
