package sql

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/sql/kafka/kafkatest"
	"github.com/tidemark/tidemark/internal/testkit"
)

// startWithTwoRowsRead has an ingest that will not seal them by age.
func startWithTwoRowsRead(t *testing.T) (in *ingested, kill func()) {
	in = &ingested{t: t, topic: kafkatest.Start(t, 1), partitions: 1, sealed: t.TempDir()}
	in.cluster = start(t, cluster.Options{Stores: 1, Routers: 1, Servers: 2, ServerFlags: []string{"--kafka", in.topic.Brokers()}})
	in.produce("")
	kill = in.ingest("--seal-age=1h")
	in.expect("SELECT count(*)::VARCHAR FROM clicks", "1")
	in.produce(`,"page":"/new"`) // Its column shows that `ingest` has read it.
	in.expect("SELECT count(page)::VARCHAR FROM clicks", "1")
	return in, kill
}

func TestRowsThatAnElectionReplacesAreSealedAndAnIngestThatNeverSawThemStopsToo(t *testing.T) {
	t.Parallel()
	in, kill := startWithTwoRowsRead(t)
	in.topic.ElectUncleanly(1)
	clustertest.Eventually(t, clustertest.Patience, func() error { return in.checkSealed(2) })
	kill()
	in.produce("")
	in.ingest()
	in.awaitMark("unclean election")
	in.audit()
	in.set("x_kafka_skip_lost", "true")
	in.awaitMark("")
	in.expect("SELECT list(n ORDER BY n)::VARCHAR FROM clicks", "[0, 1, 2]")
}

func TestSkippingEndsAStallThatOnlyServersHave(t *testing.T) {
	t.Parallel()
	in, kill := startWithTwoRowsRead(t)
	kill()
	in.topic.ElectUncleanly(1)
	in.produce("")
	in.ingest("--seal-age=1h")
	stalled := func() bool {
		return strings.Contains(strings.Join(in.ask("SELECT count(*) FROM clicks").Warnings, " "), "unclean election")
	}
	clustertest.Eventually(t, clustertest.Patience, func() error {
		if !stalled() {
			return errors.New("no server has noticed the election")
		}
		return nil
	})
	in.set("x_kafka_skip_lost", "true")
	time.Sleep(3 * time.Second)
	testkit.KnownBug(t, "servers that alone had read replaced records stall until the next seal", stalled())
}
