package router_test

import (
	"io"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

func TestRowsFollowTheVersionWhateverAReplicaWasToldOfAGrowingSegment(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Stores: 1, Routers: 1})
	outdated := func(lacks int) script {
		return func(_ uint64, ids []uint64, reply *scriptedReply) {
			reply.Missing = ids[:lacks]
			reply.Segments, reply.Rows, reply.Progress = uint64(len(ids)-lacks), 5, 1
		}
	}
	declare(t, c, "a", outdated(1))
	declare(t, c, "b", outdated(0))
	declare(t, c, "c", holdsAll)
	list := segments("sealed", 2, "c")
	for _, name := range []string{"g1", "g2", "g3"} {
		list = append(list, client.Segment{Table: table, Name: name, Growing: true, Rows: 500, Replicas: []string{"a", "b"}})
	}
	add(t, c, list)
	lastResort(t, c, "b")
	if got := ask(t, c, everything); got.err != nil || got.Segments != 5 || got.Rows != 1502 {
		t.Fatalf("got %+v, %v; want 1502 rows", got.Answer, got.err)
	}
	if got, err := c.Router(0).Stream(t.Context(), streamedQuery, func(io.Reader) error { return nil }); err != nil || got.Segments != 5 || got.Rows != 1502 {
		t.Fatalf("streamed, got %+v, %v; want 1502 rows", got, err)
	}
}
