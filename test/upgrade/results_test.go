package upgrade

import (
	"bytes"
	"fmt"
	"io"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

func TestLongResultsAndStreamsPassBetweenThisBuildAndTheLast(t *testing.T) {
	t.Parallel()
	const segments = 12
	c := clustertest.Start(t, clustertest.Options{Binary: clustertest.Release(t, lastRelease), Stores: 1, Routers: 2, Servers: 3})
	servers := c.Nodes(cluster.Server)
	var ops []client.Op
	for i := range segments {
		ops = append(ops, client.Op{Op: client.OpAdd, Segment: client.Segment{Table: "long", Name: fmt.Sprint(i), Replicas: []string{servers[i%3].Name}}})
	}
	clustertest.Apply(t, c, ops...)
	for _, node := range []*cluster.Node{c.Nodes(cluster.Store)[0], c.Nodes(cluster.Router)[0], servers[0]} {
		restart(t, node, clustertest.Binary(t))
	}
	clustertest.Settle(t, c)
	padded := func(size int) client.Query {
		return client.Query{Table: "long", Payload: fmt.Appendf(nil, `{"pad":%d}`, size), TimeoutMS: 300_000}
	}

	for router := range 2 {
		var answer client.Answer
		clustertest.Eventually(t, clustertest.Patience, func() (err error) {
			answer, err = c.Router(router).Query(t.Context(), padded(1<<20))
			return err
		})
		for _, result := range answer.Results {
			if n := bytes.Count(result, []byte("x")); n != 1<<20 || answer.Segments != segments {
				t.Fatalf("router %d gave %d segments, and a result with %d bytes of padding", router, answer.Segments, n)
			}
		}
	}

	// The old servers' first pieces are together more than a stream holds, and they cannot park them.
	const size = 10 << 20
	results := 0
	answer, err := c.Router(0).Stream(t.Context(), padded(size), func(result io.Reader) error {
		text, err := io.ReadAll(result)
		if results++; err == nil && bytes.Count(text, []byte("x")) != size {
			err = fmt.Errorf("a result has %d bytes", len(text))
		}
		return err
	})
	if err != nil || answer.Segments != segments || results != segments {
		t.Fatalf("got %d results, %+v, %v", results, answer, err)
	}
}
