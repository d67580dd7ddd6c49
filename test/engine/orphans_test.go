package engine

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

func TestASidecarThatHasLostItsRecordOfAnOrphanIsNotDrained(t *testing.T) {
	for name, lost := range map[string][]string{"catalog": {"sidecar.db"}, "folder": {"sidecar.db", "holder.json"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, _ := startSidecars(t, 0, 1, "1h")
			node := c.Node("server:0")
			restartWithout := func(files ...string) {
				for _, file := range files {
					clustertest.Must(t, os.Remove(filepath.Join(node.Dir, file)))
				}
				clustertest.Must(t, node.Start())
				clustertest.Must(t, node.WaitReady(t.Context()))
			}
			segment := client.Segment{Table: "t", Name: "s"}
			clustertest.Apply(t, c, client.Op{Op: client.OpAdd, Segment: client.Segment{Table: "t", Name: "s", Rows: 1, Replicas: []string{server(0)}}})
			clustertest.Must(t, node.Terminate(t.Context()))
			clustertest.Apply(t, c, client.Op{Op: client.OpDrop, Segment: segment})
			restartWithout("holder.json") // It takes the store for one that was restored from before the segment.
			clustertest.Must(t, node.Terminate(t.Context()))
			restartWithout(lost...)

			drain := client.Drain{Server: server(0)}
			if _, err := c.Store().Drain(t.Context(), drain); err == nil || !strings.Contains(err.Error(), "keeps an orphan") {
				t.Fatalf("the drain got %v", err)
			}
			_, err := client.ReleaseOrphans(t.Context(), c.HTTP(), node.URL)
			clustertest.Must(t, err)
			_, err = c.Store().Drain(t.Context(), drain)
			clustertest.Must(t, err)
		})
	}
}
