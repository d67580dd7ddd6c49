package sql

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/sql/kafka/kafkatest"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestATopicIsSealedToABucketThroughKillsAndServersNeedNothingElse(t *testing.T) {
	t.Parallel()
	s3 := startS3(t)
	// While a trap is set, no upload of a sealed file gets its reply, so none is committed.
	type trap struct {
		stores bool
		caught chan string
	}
	var set atomic.Pointer[trap]
	forward := httputil.NewSingleHostReverseProxy(s3.EndpointURL())
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		trap := set.Load()
		if trap == nil || r.Method != http.MethodPut || !strings.HasSuffix(r.URL.Path, ".parquet") {
			forward.ServeHTTP(w, r)
			return
		}
		if reply := httptest.NewRecorder(); trap.stores {
			if forward.ServeHTTP(reply, r); reply.Code != http.StatusOK {
				panic(http.ErrAbortHandler)
			}
		} else {
			_, _ = io.Copy(io.Discard, r.Body) // Only then is the end of its connection noticed.
		}
		select {
		case trap.caught <- strings.TrimPrefix(r.URL.Path, "/"+bucket+"/"):
		default:
		}
		<-r.Context().Done()
	}))
	t.Cleanup(proxy.Close)
	in := &ingested{t: t, topic: kafkatest.Start(t, 1), partitions: 1, sealed: "s3://" + bucket + "/topics", env: envForS3(proxy.URL)}
	in.cluster = start(t, cluster.Options{
		Stores: 1, Routers: 1, Servers: 2, ServerFlags: []string{"--kafka", in.topic.Brokers()},
		Nodes: map[string]cluster.NodeOptions{"server": {Env: in.env}},
	})
	const totals = "SELECT [count(*), count(DISTINCT n), sum(price * 2)::BIGINT]::VARCHAR FROM clicks"
	sum := 0.0
	produce := func(price float64) {
		for range 10 {
			in.produce(fmt.Sprint(`,"price":`, price))
			sum += price
		}
	}
	expectAll := func() {
		t.Helper()
		in.expect(totals, fmt.Sprintf("[%d, %[1]d, %.0f]", len(in.acknowledged), 2*sum))
	}
	awaitSealed := func() {
		t.Helper()
		clustertest.Eventually(t, clustertest.Patience, func() error { return in.checkSealed(len(in.acknowledged)) })
	}

	produce(10)
	kill := in.ingest()
	expectAll()
	awaitSealed()

	// The second kill comes after the column has widened, and before any file of the wider type is listed.
	for i, price := range []float64{11, 11.5} {
		trap := &trap{stores: i == 1, caught: make(chan string, 1)}
		set.Store(trap)
		produce(price)
		expectAll() // An upload can begin before a widening is committed, and the rows must show with no ingest.
		var key string
		select {
		case key = <-trap.caught:
		case <-time.After(clustertest.Patience):
			t.Fatal("no file was uploaded")
		}
		clustertest.Eventually(t, clustertest.Patience, func() error {
			if !strings.Contains(in.log(), key) {
				return fmt.Errorf("a kill would leave %s, which the log does not name", key)
			}
			return nil
		})
		kill()
		if _, err := s3.StatObject(t.Context(), bucket, key, minio.StatObjectOptions{}); (err == nil) != trap.stores {
			t.Errorf("%s was stored: %v, and has the error %v", key, trap.stores, err)
		}
		if in.checkSealed(len(in.acknowledged)) == nil {
			t.Error("a file was committed before the bucket had confirmed it")
		}
		set.Store(nil)
		produce(price) // The next file has other rows than the one that was left.
		expectAll()
		kill = in.ingest()
		awaitSealed()
		expectAll()
	}

	t.Log("Kafka deletes every record, and each server loses its disk.")
	kill()
	testkit.Check(in.topic.DeleteRecords(kafkatest.Topic, 0, int64(len(in.acknowledged))))
	for _, server := range in.cluster.Nodes(cluster.Server) {
		server.Kill()
	}
	for _, server := range in.cluster.Nodes(cluster.Server) {
		testkit.Check(server.Wipe())
		testkit.Check(server.Start())
	}
	produce(0.5)
	expectAll()
}
