package feed

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/feed"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/protocol/feedwire"
)

func TestARouterThatWasDownFromALossUntilAfterATrimFollowsNoOtherHistory(t *testing.T) {
	t.Parallel()
	r := start(t, clustertest.Options{Binary: *binary, Stores: 1, StoreFlags: shortLog})
	member, router := r.Nodes(cluster.Store)[0], r.router(0)
	clustertest.Must(t, member.SaveDisk())
	lost := clustertest.Apply(t, r.Cluster, client.Op{Op: client.OpAdd, Segment: client.Segment{Table: table, Name: "lost", Replicas: []string{"server-000"}}})
	clustertest.Eventually(t, patience, func() error {
		data, _ := os.ReadFile(filepath.Join(router.Dir, "floor"))
		if floor, _ := feedwire.DecodeFloor(data, r.Identity()); floor.Mark.Version < lost {
			return errors.New("the router's floor has no mark of the change")
		}
		return nil
	})
	router.Kill()
	member.Kill()
	clustertest.Must(t, member.RestoreDisk())
	clustertest.Must(t, member.Start())
	clustertest.Must(t, member.WaitReady(t.Context()))
	r.addUntilTrimmed(lost + 5)
	clustertest.Must(t, router.Start())
	stats := r.until(0, "decided", func(s feed.Stats) bool { return s.Ready || strings.Contains(s.Trouble, "restore it") })
	if stats.Ready {
		t.Errorf("it follows the other history: %+v", stats)
	}
}
