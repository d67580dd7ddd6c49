package engine

import (
	"fmt"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/sidecar/enginetest"
)

func addOnFirst(name string) client.Op {
	return client.Op{Op: client.OpAdd, Segment: client.Segment{Table: "t", Name: name, Replicas: []string{server(0)}}}
}

func countBySegment(version uint64) string {
	return fmt.Sprintf(`{"table":"t","min_version":%d,"merge":{"by":["segment"],"sum":["n"]}}`, version)
}

func idOf(e *enginetest.Engine, segment string) string {
	for id, name := range e.Held() {
		if name == segment {
			return id
		}
	}
	return ""
}

func TestAfterALostFolderOnlyCopiesThatWereOnlineAndAreListedCount(t *testing.T) {
	c, engines := startSidecars(t, 1, 1, "1s")
	e, node := engines[0], c.Node("server:0")
	version := clustertest.Apply(t, c, client.Op{Op: client.OpAdd, Segment: growingOn("growing", 0)}, addOnFirst("half"), addOnFirst("newer"))
	await := func(segment string, offline bool) {
		t.Helper()
		clustertest.Eventually(t, clustertest.Patience, func() error {
			found, err := c.Store().Locate(t.Context(), "t", segment, nil)
			if err == nil && (found.Replicas[0].State == client.Offline) != offline {
				err = fmt.Errorf("%s has %+v", segment, found.Replicas)
			}
			return err
		})
	}
	half := idOf(e, "half")
	e.FailLoads(true)
	e.Lose(half)
	await("half", true)
	clustertest.Settle(t, c)

	clustertest.Must(t, node.Wipe())
	e.Gain(half, "what a failed load left")
	e.Lose(idOf(e, "newer")) // The engine's disk is an older one.
	clustertest.Must(t, node.Start())
	await("newer", true)
	await("growing", false)
	e.FailLoads(false)
	expectResult(t, c, countBySegment(version), `[{"segment":"growing","n":1},{"segment":"half","n":1},{"segment":"newer","n":1}]`)
}
