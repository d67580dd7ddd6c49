// Package kafkatest runs a fake Kafka cluster on loopback, with one topic.
package kafkatest

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/kafka"
	"github.com/tidemark/tidemark/internal/sql/stream"
	"github.com/tidemark/tidemark/internal/testkit"
)

// Topic is the name of the topic.
const Topic = "clicks"

// Cluster has two brokers.
type Cluster struct {
	*kfake.Cluster
	Client   *kafka.Client
	t        testing.TB
	producer *kgo.Client
}

// Start runs one until the test ends.
func Start(t testing.TB, partitions int32) *Cluster {
	c := &Cluster{Cluster: kfake.MustCluster(kfake.NumBrokers(2), kfake.SeedTopics(partitions, Topic)), t: t}
	t.Cleanup(c.Close)
	c.Client = c.NewClient()
	c.producer = c.Producer()
	return c
}

// NewClient returns one that has heard nothing yet.
func (c *Cluster) NewClient() *kafka.Client {
	client := testkit.Must(kafka.NewClient(c.Brokers(), func(string) string { return "" }))
	c.t.Cleanup(client.Close)
	return client
}

// Brokers is as a flag has them.
func (c *Cluster) Brokers() string { return strings.Join(c.ListenAddrs(), ",") }

// Producer returns a new client that writes to the topic.
func (c *Cluster) Producer(options ...kgo.Opt) *kgo.Client {
	options = append(options, kgo.SeedBrokers(c.ListenAddrs()...), kgo.DefaultProduceTopic(Topic), kgo.RecordPartitioner(kgo.ManualPartitioner()))
	client := testkit.Must(kgo.NewClient(options...))
	c.t.Cleanup(client.Close)
	return client
}

// Produce returns once the values are acknowledged.
func (c *Cluster) Produce(partition int32, values ...string) {
	c.ProduceBy(c.producer, partition, values...)
}

// ProduceBy is [Cluster.Produce] for another producer.
func (c *Cluster) ProduceBy(producer *kgo.Client, partition int32, values ...string) {
	records := make([]*kgo.Record, len(values))
	for i, value := range values {
		records[i] = &kgo.Record{Partition: partition, Value: []byte(value)}
	}
	testkit.Check(producer.ProduceSync(c.t.Context(), records...).FirstErr())
}

// Grow gives the topic so many partitions.
func (c *Cluster) Grow(partitions int32) {
	request := kmsg.NewPtrCreatePartitionsRequest()
	request.Topics = []kmsg.CreatePartitionsRequestTopic{{Topic: Topic, Count: partitions}}
	if reply := testkit.Must(request.RequestWith(c.t.Context(), c.producer)); reply.Topics[0].ErrorCode != 0 {
		c.t.Fatalf("no partition was added: %+v", reply)
	}
	c.producer = c.Producer()
}

// Remake deletes the topic, and makes another with its name.
func (c *Cluster) Remake(partitions int32) {
	testkit.Check(c.DeleteTopic(Topic))
	testkit.Check(c.CreateTopic(Topic, partitions, nil))
	c.producer = c.Producer()
}

// Start returns the first place of partition 0, under a rule with some columns.
func (c *Cluster) Start(columns ...duck.Column) kafka.Place {
	topic := testkit.Must(c.Client.Topic(c.t.Context(), Topic))
	header := testkit.Must(kafka.HeaderOf(append(kafka.OwnColumns[:len(kafka.OwnColumns):len(kafka.OwnColumns)], columns...)))
	rule := kafka.Rule{Topic: Topic, ID: topic.ID, Partitions: topic.Partitions(), Columns: c.t.TempDir() + "/" + kafka.ColumnsName(header)}
	testkit.Check(rule.SaveColumns(c.t.Context(), header))
	return kafka.Place{Rule: rule}
}

// Clicks returns records of about 160 bytes for a benchmark, and their columns.
func Clicks(n int) (values []string, columns []duck.Column) {
	random := rand.New(rand.NewPCG(1, 2)) //nolint:gosec // They are no secret.
	users := rand.NewZipf(random, 1.1, 1, 1e6)
	for i := range n {
		at := time.UnixMilli(1_709_892_000_000 + int64(i)).UTC().Format(time.RFC3339Nano)
		values = append(values, fmt.Sprintf(`{"ts":%q,"user":%d,"session":"%016x","page":"/products/%d/reviews","country":"c%d","ms":%d,"price":%.2f,"mobile":%t}`,
			at, users.Uint64(), random.Uint64(), users.Uint64(), random.IntN(200), random.IntN(5000), random.Float64()*500, i%3 == 0))
	}
	var sample [][]byte
	for _, value := range values[:min(n, 1000)] {
		sample = append(sample, []byte(value))
	}
	columns, _ = stream.Split(stream.Header{}.Infer(sample))
	return values, columns
}

// CPU returns the time that this process has had, on all cores.
func CPU() time.Duration {
	var used syscall.Rusage
	testkit.Check(syscall.Getrusage(syscall.RUSAGE_SELF, &used))
	return time.Duration(used.Utime.Nano() + used.Stime.Nano())
}
