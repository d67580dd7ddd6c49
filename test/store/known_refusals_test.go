package store_test

import (
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/testkit"
)

// refusedFor reports whether err is the refusal that says why, and fails the test on any other.
func refusedFor(t *testing.T, why string, err error) bool {
	t.Helper()
	if err != nil && !strings.Contains(err.Error(), why) {
		t.Fatal(err)
	}
	return err != nil
}

func TestAPruneBesideAnUnrelatedOfflineSegmentNeedsNoForce(t *testing.T) {
	f := start(t, clustertest.Options{Stores: 1, Servers: 1})
	hourly := func(name string, n int64) client.Segment {
		s := segment("t", name, 1, server(0))
		s.Start, s.End = new(n*hour), new((n+1)*hour)
		return s
	}
	f.apply(add(hourly("expired", 0)))
	offline := hourly("offline", 2)
	offline.Replicas, offline.Offline = nil, offline.Replicas
	err := f.importing(f.Store(), []client.Segment{hourly("online", 1), offline}, prune)()
	testkit.KnownBug(t, "an offline line is taken for the successor of a segment from another time", refusedFor(t, "would replace confirmed copies", err))
}

func TestARevertOfAColumnAloneKeepsPruning(t *testing.T) {
	f := start(t, clustertest.Options{Stores: 1})
	f.apply(declare("x"), add(segment("t", "a", 1, "x")), settings("t", scheme("4", "")))
	named := f.apply(settings("t", map[string]string{"x_pinot_partition_column": "customer"}))
	f.revertVersions(named, named)
	cluster, err := f.Store().CurrentCluster(f.ctx)
	f.must(err)
	f.same("the count", cluster.Tables[0].Settings["partition_count"], "4")
	testkit.KnownBug(t, "a revert of a column allows for later segments where there are none", cluster.Tables[0].Settings["partition_former"] != "")
}

func TestAForcedImportIsNotToldToGiveForce(t *testing.T) {
	f := start(t, clustertest.Options{Stores: 1})
	f.apply(declare("x"))
	file, forced := jsonLines(many("t", 4, "y")).Bytes(), client.ImportOptions{Prune: true, Force: true}
	f.expectError(f.tryImport(file, prune), http.StatusBadRequest, "unknown server")
	f.apply(add(segment("t", "acknowledged", 1, "x")))
	f.expectError(f.tryImport(file, forced), http.StatusBadRequest, "unknown server")
	f.apply(declare("y"))
	testkit.KnownBug(t, "a forced run answers for writers from before force was first given", refusedFor(t, "would undo", f.tryImport(file, forced)))
	f.must(f.tryImport(file, forced))
}

func TestALargeRevertIsNotHeldToAZoneThatItStopsRequiring(t *testing.T) {
	f := start(t, clustertest.Options{Stores: 1})
	north := declare("y")
	north.Zone = new("north")
	f.apply(declare("x"), north)
	old := inTable("t", generation(1, "x")[:2*justStaged])
	moved := slices.Clone(old)
	for i := range moved {
		moved[i].Replicas = []string{"y"}
	}
	first := f.load(old) + 1
	f.load(moved)
	last := f.apply(settings("t", map[string]string{"require_zone": "north"}))
	err := f.reverting(client.Revert{From: first, To: last})()
	testkit.KnownBug(t, "a large revert moves segments before it lifts the table's requirement", refusedFor(t, "requires", err))
}
