package store_test

import (
	"slices"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

func TestALargeImportFollowsASegmentOffADrainingServer(t *testing.T) {
	f := start(t, clustertest.Options{Servers: 3})
	const moved = justStaged - 2 // It is in the part that stalls.
	old := generation(1, server(0))[:justStaged]
	old[moved].Replicas = []string{server(2)}
	f.load(old)
	f.apply(settings("t", map[string]string{"replicas": "1"}))
	_, err := f.Store().Apply(f.ctx, client.Change{Ops: []client.Op{declareAs(server(2), client.Draining)}, Force: true})
	f.must(err)
	file := slices.Clone(old)
	for i := range file {
		file[i].Rows, file[i].Replicas = 3, nil
	}
	ended := f.stall(f.ctx, f.Nodes(cluster.Store)[0], file, 2*justStaged-3)
	f.apply(move("t", old[moved].Name, server(2), server(0)))
	f.unstall()
	f.must(<-ended)
	file[moved].Replicas = []string{server(0)}
	f.same("the moved segment", f.head()["t/"+old[moved].Name], file[moved])
}

func TestAResumedImportUndoesNoChangeOfReplicas(t *testing.T) {
	f := start(t, clustertest.Options{Servers: 2})
	small := segment("u", "s", 1, "x", "y")
	f.apply(declare("x"), declare("y"), declare("z"), add(small))
	f.load(generation(1, server(0))[:justStaged])
	small.Replicas = []string{"x", "y", "z"}
	file := append([]client.Segment{small}, generation(3, server(0))[:justStaged]...)
	first := f.asOfNow(prune)
	f.interrupt(file, 2*justStaged-1, func() {})
	f.apply(client.Op{Op: client.OpReplica, Segment: client.Segment{Table: "u", Name: "s"}, Server: "y", State: client.Offline})
	written, lines := f.head()["u/s"], jsonLines(file).Bytes()
	f.same("kept", f.importAsIs(lines, first).Kept, 1)
	f.same("the writer's segment", f.head()["u/s"], written)
	f.must(f.tryImport(lines, prune))
	f.same("the line, from a later base", f.head()["u/s"], small)
}
