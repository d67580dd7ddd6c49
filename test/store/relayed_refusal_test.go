package store_test

import (
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/testkit"
)

// The last release's leader tells its own writers the base to try afresh with in a field of its own.
func TestTheLastReleasesWriterTriesARefusedIDAfreshThroughAnUpgradedMember(t *testing.T) {
	old := clustertest.Release(t, clustertest.Release06)
	f := start(t, clustertest.Options{Binary: old})
	f.apply(declare("x"), add(segment("t", "a", 1, "x")))
	leader := testkit.Must(f.Leader(f.ctx))
	members := f.Nodes(cluster.Store)
	upgraded := members[(slices.Index(members, leader)+1)%len(members)]
	f.must(upgraded.Terminate(f.ctx))
	upgraded.Configure(func(o *cluster.NodeOptions) { o.Binary = clustertest.Binary(t) })
	f.must(upgraded.Start())
	f.must(upgraded.WaitReady(f.ctx))

	dropB := func() (string, error) {
		cmd := exec.CommandContext(f.ctx, old, "apply", "--id", "cleanup", "--stores", upgraded.URL)
		cmd.Stdin = strings.NewReader(`{"op":"drop","table":"t","segment":"b"}`)
		out, err := cmd.CombinedOutput()
		return string(out), err
	}
	if out, _ := dropB(); !strings.Contains(out, "HTTP 400") {
		t.Fatalf("a drop of a segment that does not exist printed %s", out)
	}
	f.apply(add(segment("t", "b", 1, "x")))
	first, err := dropB()
	if err != nil {
		t.Fatalf("once it existed: %v: %s", err, first)
	}
	f.apply(add(segment("t", "b", 2, "x")))
	if again, _ := dropB(); again != first {
		t.Errorf("the first run printed %q, and a repeat %q", first, again)
	}
}
