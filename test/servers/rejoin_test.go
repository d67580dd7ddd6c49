package servers

import (
	"context"
	"fmt"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

func TestAStoppedServerKeepsItsPlaceInAStream(t *testing.T) {
	t.Parallel()
	s := &scene{t: t, Cluster: clustertest.Start(t, clustertest.Options{Stores: 1, Routers: 1, Servers: 3})}
	// The strict table has a spare server, which lacks its partition. The other has none in its tier.
	tables := map[string]map[string]string{
		"strict": {"replicas": "2", "policy": "strict_groups", "require_tier": "own,spare"},
		"narrow": {"replicas": "2", "require_tier": "own"},
	}
	for server := range 2 {
		s.apply(client.Op{Op: client.OpServer, Server: name(server), Tier: new("own")})
	}
	s.apply(client.Op{Op: client.OpServer, Server: name(2), Tier: new("spare")})
	live := func(n int) client.Segment {
		return client.Segment{Name: fmt.Sprint("live", n), Partition: new(int32(0)), Growing: true}
	}
	sealed := func(n int) client.Segment {
		return client.Segment{Name: fmt.Sprint("sealed", n), Partition: new(int32(0)), Start: new(int64(n)), End: new(int64(n + 1)), Rows: 1}
	}
	for table, settings := range tables {
		var ops []client.Op
		for _, first := range []client.Segment{sealed(0), live(0)} {
			first.Table, first.Replicas = table, []string{name(0), name(1)}
			ops = append(ops, client.Op{Op: client.OpAdd, Segment: first})
		}
		s.apply(append(ops, client.Op{Op: client.OpTable, Segment: client.Segment{Table: table}, Settings: settings})...)
	}

	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	commits := 0
	for server := range 2 {
		s.must(s.server(server).Terminate(ctx))
		for table := range tables {
			_, err := s.Router(0).Query(ctx, client.Query{Table: table, MinVersion: s.head()})
			if err != nil {
				t.Fatalf("table %s, while %s restarts: %v", table, name(server), err)
			}
		}
		for range 2 {
			for table := range tables {
				s.apply(client.Op{
					Op: client.OpReplace, Segment: client.Segment{Table: table},
					Drop: []string{live(commits).Name}, Add: []client.Segment{sealed(commits + 1), live(commits + 1)},
				})
			}
			commits++
		}
		s.restart(s.server(server))
	}
}
