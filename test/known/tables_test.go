package known

import (
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/testkit"
)

const server = "server-000"

func start(t *testing.T, routers int) *cluster.Cluster {
	t.Parallel()
	return clustertest.Start(t, clustertest.Options{Stores: 1, Routers: routers, Servers: 1})
}

func add(s client.Segment) client.Op {
	s.Replicas = []string{server}
	return client.Op{Op: client.OpAdd, Segment: s}
}

func set(table string, settings map[string]string) client.Op {
	return client.Op{Op: client.OpTable, Segment: client.Segment{Table: table}, Settings: settings}
}

// ask returns an answer that says it is complete.
func ask(t *testing.T, c *cluster.Cluster, q client.Query) (segments int) {
	t.Helper()
	a, err := c.Router(0).Query(t.Context(), q)
	if err != nil || a.Status != client.Complete {
		t.Fatalf("%+v gave %+v, %v", q, a, err)
	}
	return a.Segments
}

func TestAKeyFindsItsRowsWhateverFunctionTheirProducerUsed(t *testing.T) {
	c := start(t, 1)
	// The producer puts key 42 in partition 42 mod 16.
	added := add(client.Segment{Table: "t", Name: "s", Rows: 1, Partition: new(int32(10))})
	byKey := func(function string, before ...client.Op) int {
		version := clustertest.Apply(t, c, append(before, set(added.Table, map[string]string{"partition_function": function, "partition_count": "16"}))...)
		return ask(t, c, client.Query{Table: added.Table, Keys: []string{"42"}, MinVersion: version})
	}
	if n := byKey("modulo", added); n != 1 {
		t.Fatalf("with the producer's function, the key reads %d segments", n)
	}
	added.Table = "u"
	testkit.KnownBug(t, "a table whose partition function is not its producer's gives complete, empty answers", byKey("murmur2", added) == 0)
}
