package stored

import (
	"archive/zip"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/store/backup"
	"github.com/tidemark/tidemark/internal/store/consensus"
	"github.com/tidemark/tidemark/internal/store/upgrade/steps"
)

func TestDataOfEachReleaseOpensWhole(t *testing.T) { eachArchive(t, "testdata", opensWhole) }

func eachArchive(t *testing.T, folder string, test func(t *testing.T, archive string)) {
	t.Parallel()
	archives, _ := filepath.Glob(filepath.Join(folder, "*.zip"))
	if len(archives) == 0 {
		t.Fatal(folder, "has no archive")
	}
	for _, archive := range archives {
		t.Run(filepath.Base(archive), func(t *testing.T) {
			t.Parallel()
			test(t, archive)
		})
	}
}

// same leaves out of a comparison what no build stores: which replica answers, and whether a server has heard of a commit.
// A crash may put a released copy in doubt. It may end no doubt.
func same(want facts) cmp.Option {
	withoutNewDoubt := func(h client.Holding) client.Holding {
		wasDoubted := func(was client.Holding) bool { return was.ID == h.ID && was.InDoubt }
		if h.State == client.Released && !slices.ContainsFunc(slices.Concat(want.Holdings...), wasDoubted) {
			h.InDoubt = false
		}
		return h
	}
	return cmp.Options{fromAnyReplica(want.Holdings), cmpopts.AcyclicTransformer("withoutNewDoubt", withoutNewDoubt), cmpopts.IgnoreFields(client.Holding{}, "Committed")}
}

// derived is what builds work out from the facts, and earlier ones did not.
var derived = cmpopts.IgnoreFields(client.Table{}, "Short")

func opensWhole(t *testing.T, archive string) {
	dir, identity := unpack(t, archive, func(dir string) clustertest.Options { return shape(clustertest.Binary(t), "", enginesIn(dir)) })
	var recorded recording
	read(t, filepath.Join(dir, wantFile), &recorded)
	recorded.declareBoundary()
	want := recorded.facts
	if floor := floorOf(filepath.Join(dir, "data", "router-0"), identity); floor != want.Version {
		t.Errorf("the router's floor reads as %d, want %d", floor, want.Version)
	}
	opts := shape(clustertest.Binary(t), dir, enginesIn(dir))
	opts.ServerFlags = []string{"--load-delay=1h"} // What a stub fails to read, it cannot load again.
	opts.StoreFlags = []string{"--grace=1h"}
	c := clustertest.Start(t, opts)
	store, router := c.Node("store:0"), c.Node("router:0")

	// The servers' new addresses are later versions.
	got := observe(t, c)
	got.Log = got.Log[:min(len(got.Log), len(want.Log))]
	if diff := cmp.Diff(want, got, same(want), derived, cmpopts.IgnoreFields(facts{}, "Version")); diff != "" {
		t.Errorf("from the nodes' folders (-want +got):\n%.5000s", diff)
	}
	if version, err := c.Store().Apply(t.Context(), repeated(recorded.Base)); err != nil || version != want.Version {
		t.Errorf("a repeated change got version %d, %v; want %d", version, err, want.Version)
	}
	const loaded = "tidemark_feed_checkpoints_loaded_total"
	if disk, all := clustertest.Metric(t, c, router, loaded+`{from="disk"}`), clustertest.Metric(t, c, router, loaded); disk != 1 || all != 1 {
		t.Errorf("the router loaded %v checkpoints, %v from its disk; want only that one", all, disk)
	}

	movesToFiles(t, c, want)
	want = dropHybrid(t, c, want)
	want.Tables = finishes(t, c, want)

	store.Kill()
	must(t, store.Wipe())
	restore(t, store, filepath.Join(dir, backupFile))
	must(t, store.Start())
	awaitAddresses(t, c)
	clustertest.Settle(t, c)
	got = observe(t, c)
	got.Tables = slices.DeleteFunc(got.Tables, isHybrid)
	if diff := cmp.Diff(want, got, same(want), derived, cmpopts.IgnoreFields(facts{}, "Version", "Oldest", "Log", "Holdings")); diff != "" {
		t.Errorf("from the backup (-want +got):\n%.5000s", diff)
	}
	convertsRestored(t, c, recorded.facts)
}

// movesToFiles has the member replace the checkpoint in etcd with a file, and
// checks that it can start from that.
func movesToFiles(t *testing.T, c *cluster.Cluster, want facts) {
	store := c.Node("store:0")
	restart := func() {
		store.Kill()
		must(t, store.Start())
		must(t, store.WaitReady(t.Context()))
		clustertest.Settle(t, c)
	}
	store.Configure(func(o *cluster.NodeOptions) { o.Flags = append(o.Flags, "--log-keep=1") })
	restart()
	clustertest.Eventually(t, clustertest.Patience, func() error {
		if trimmed := clustertest.Metric(t, c, store, "tidemark_store_log_trimmed_version"); uint64(trimmed) < want.Version-1 {
			return fmt.Errorf("the log is trimmed only to version %v", trimmed)
		}
		return nil
	})
	restart()
	if diff := cmp.Diff(want, observe(t, c), same(want), derived, cmpopts.IgnoreFields(facts{}, "Version", "Oldest", "Log")); diff != "" {
		t.Errorf("from the checkpoint file (-want +got):\n%.5000s", diff)
	}
}

// finishes checks that the upgrade's migration alters no data and no answer. It returns the tables, with their new settings.
func finishes(t *testing.T, c *cluster.Cluster, want facts) []client.Table {
	clustertest.FinishUpgrade(t, c)
	got := observe(t, c)
	if diff := cmp.Diff(want, got, same(want), cmpopts.IgnoreFields(client.Table{}, "Short", "Settings"), cmpopts.IgnoreFields(facts{}, "Version", "Oldest", "Log")); diff != "" {
		t.Errorf("once the upgrade has finished (-want +got):\n%.5000s", diff)
	}
	return got.Tables
}

// awaitAddresses waits for the stubs to report to a restored store. Until each
// does, it is listed at the port that it had when the backup was taken.
func awaitAddresses(t *testing.T, c *cluster.Cluster) {
	clustertest.Settle(t, c)
	clustertest.Eventually(t, clustertest.Patience, func() error {
		for _, s := range all[client.Server](t)(c.Store().Servers(t.Context(), nil)) {
			if !s.External && !strings.HasSuffix(c.Node(s.Name).URL, "//"+s.Address) {
				return fmt.Errorf("%s is listed at %s", s.Name, s.Address)
			}
		}
		return nil
	})
}

// restore is the restore command without its comparison with the fleet, which
// would dial the ports of long ago.
func restore(t *testing.T, store *cluster.Node, path string) {
	file, err := os.Open(path)
	must(t, err)
	defer file.Close()
	b, err := backup.Read(file)
	must(t, err)
	folder, err := consensus.OpenOffline(store.Dir, store.Name, b.Identity)
	must(t, err)
	defer folder.Close()
	const epoch = 1 << 40
	migrated, err := steps.Restored(b.Snapshot, epoch, time.Now())
	must(t, err)
	must(t, folder.Seed(epoch, b.NextID, migrated))
}

// unpack returns a folder with the archive's cluster in it, moved to the free ports of a new cluster of like shape.
func unpack(t *testing.T, archive string, like func(dir string) clustertest.Options) (dir, identity string) {
	files, err := zip.OpenReader(archive)
	must(t, err)
	defer files.Close()
	dir = clustertest.Dir(t)
	must(t, os.CopyFS(dir, files))

	lender := clustertest.Start(t, like(dir))
	lender.Kill()
	var layout, lent map[string]any
	read(t, filepath.Join(dir, "layout.json"), &layout)
	read(t, filepath.Join(lender.Dir(), "layout.json"), &lent)
	layout["nodes"] = lent["nodes"]
	data, err := json.Marshal(layout)
	must(t, err)
	must(t, os.WriteFile(filepath.Join(dir, "layout.json"), data, 0o600))
	return dir, layout["identity"].(string)
}

func enginesIn(dir string) int {
	folders, _ := filepath.Glob(filepath.Join(dir, "data", "engine-*")) // The pattern is valid.
	return len(folders)
}

func read(t *testing.T, path string, into any) {
	t.Helper()
	data, err := os.ReadFile(path)
	must(t, err)
	must(t, json.Unmarshal(data, into))
}
