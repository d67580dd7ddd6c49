package sql

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/sql/kafka/kafkatest"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestADeletedTopicsRowsAreSealedAndOutlastARestartOfTheirServer(t *testing.T) {
	t.Parallel()
	in, _ := startWithTwoRowsRead(t)
	testkit.Check(in.topic.DeleteTopic(kafkatest.Topic))
	in.awaitMark("x_kafka_skip_lost")
	in.set("x_kafka_skip_lost", "true")
	clustertest.Eventually(t, clustertest.Patience, func() error { return in.checkSealed(2) })
	for _, name := range []string{"server:0", "server:1"} {
		in.cluster.Node(name).Kill()
	}
	testkit.Check(in.cluster.Node("server:0").Start())
	in.expect("SELECT [count(*), count(page)]::VARCHAR FROM clicks", "[2, 1]")

	testkit.Check(in.cluster.Node("server:1").Start())
	testkit.Check(in.topic.CreateTopic(kafkatest.Topic, 1, nil))
	in.topic.ProduceBy(in.topic.Producer(), 0, `{"n":2}`)
	in.expect("SELECT list(n ORDER BY n)::VARCHAR FROM clicks", "[0, 1, 2]")
	in.awaitMark("")
}

func TestASealIsNotRevertedOnceKafkaHasDeletedItsRecords(t *testing.T) {
	t.Parallel()
	in := &ingested{t: t, topic: kafkatest.Start(t, 1), partitions: 1, sealed: t.TempDir()}
	in.cluster = start(t, cluster.Options{Stores: 1, Routers: 1, Servers: 2, StoreFlags: []string{"--grace=1h"}, ServerFlags: []string{"--kafka", in.topic.Brokers()}})
	in.produce("")
	kill := in.ingest()
	var seal uint64
	clustertest.Eventually(t, clustertest.Patience, func() error {
		_, version, _ := strings.Cut(in.log(), " to=1 version=")
		_, err := fmt.Sscan(version, &seal)
		return err
	})
	kill()
	testkit.Check(in.topic.DeleteRecords(kafkatest.Topic, 0, 1))
	ctx, cancel := context.WithTimeout(t.Context(), clustertest.Patience)
	defer cancel()
	reverted, err := in.cluster.Store().Revert(ctx, client.Revert{From: seal, To: seal})
	testkit.KnownBug(t, "a revert trades a sealed file for a growing segment that no server could load again", err == nil && reverted.Removed > 0)
}
