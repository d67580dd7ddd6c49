package kafka_test

import (
	"errors"
	"hash/crc32"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/kafka"
	"github.com/tidemark/tidemark/internal/sql/kafka/kafkatest"
	"github.com/tidemark/tidemark/internal/sql/stream"
	"github.com/tidemark/tidemark/internal/testkit"
)

// describedAgain outlasts the moment for which a client keeps a topic's description.
const describedAgain = 110 * time.Millisecond

func TestAReaderStopsWhereAnUncleanElectionHasPartedTheLogs(t *testing.T) {
	topic := kafkatest.Start(t, 1)
	place, producer := topic.Start(), topic.Producer(kgo.TransactionalID("one"))
	testkit.Check(producer.BeginTransaction())
	topic.ProduceBy(producer, 0, `{}`)
	testkit.Check(producer.EndTransaction(t.Context(), kgo.TryAbort))
	fetched := testkit.Must(topic.Client.Fetch(t.Context(), place))
	place.Position = fetched.At(fetched.To) // No record shows that epoch.

	topic.ElectUncleanly(1)
	topic.Produce(0, `{}`, `{}`)
	if _, err := topic.NewClient().Fetch(t.Context(), place); !errors.Is(err, kafka.Parted{Position: kafka.Position{Offset: 1, Epoch: place.Epoch}}) || !errors.Is(err, kafka.ErrLost) {
		t.Errorf("from %+v it reads on, with %v", place.Position, err)
	}
	later := testkit.Must(topic.NewClient().Fetch(t.Context(), topic.Start()))
	if replaced := (kafka.Position{Offset: 3, Epoch: place.Epoch}); later.Follows(replaced) || !later.Follows(later.At(3)) {
		t.Errorf("the span %+v is taken for that of another epoch, or not for its own", later.Span)
	}
}

func TestNoEndIsTakenFromANewLeaderThatHoldsRecordsBack(t *testing.T) {
	topic := kafkatest.Start(t, 1)
	place := topic.Start()
	testkit.Must(topic.Client.Fetch(t.Context(), place))
	topic.Elect()
	lagging := topic.Fault(kfake.Fault{Keys: []kmsg.Key{kmsg.ListOffsets}, Err: kerr.OffsetNotAvailable, Count: -1})
	time.Sleep(describedAgain)
	if fetched, err := topic.Client.Fetch(t.Context(), place); !errors.Is(err, kerr.OffsetNotAvailable) {
		t.Errorf("the partition ends at %d, %v", fetched.End, err)
	}
	lagging.Remove()
	testkit.Must(topic.Client.Fetch(t.Context(), place))
}

func TestNoReaderGoesBackToADeposedLeader(t *testing.T) {
	topic := kafkatest.Start(t, 1)
	place, deposed := topic.Start(), topic.LeaderFor(kafkatest.Topic, 0)
	old := testkit.Must(kmsg.NewPtrMetadataRequest().RequestWith(t.Context(), topic.Producer()))
	topic.Elect()
	topic.Produce(0, `{}`)
	reader := topic.NewClient()
	testkit.Must(reader.Fetch(t.Context(), place))

	topic.ControlKey(int16(kmsg.Metadata), func(r kmsg.Request) (kmsg.Response, error, bool) {
		topic.KeepControl()
		reply := *old
		reply.Version = r.GetVersion()
		return &reply, nil, true
	})
	topic.AnswerFetches(func(_ kmsg.FetchRequestTopicPartition, reply *kmsg.FetchResponseTopicPartition) bool {
		reply.LastStableOffset = 0
		return topic.CurrentNode() == deposed
	})
	time.Sleep(describedAgain)
	if fetched, err := reader.Fetch(t.Context(), place); fetched.End != 1 || err != nil {
		t.Errorf("the partition ends at %d, %v", fetched.End, err)
	}
}

func TestAFetchWaitsOutAQuota(t *testing.T) {
	topic := kafkatest.Start(t, 1)
	topic.Produce(0, `{}`)
	var throttled atomic.Bool
	topic.ControlKey(int16(kmsg.Fetch), func(r kmsg.Request) (kmsg.Response, error, bool) {
		reply := r.ResponseKind().(*kmsg.FetchResponse)
		reply.ThrottleMillis = 5
		throttled.Store(true)
		return reply, nil, true
	})
	if fetched, err := topic.Client.Fetch(t.Context(), topic.Start()); len(fetched.Records) != 1 || err != nil || !throttled.Load() {
		t.Errorf("it has %d records, %v", len(fetched.Records), err)
	}
}

func TestARecordHasItsOwnTimeHoweverFarThatIs(t *testing.T) {
	times := []int64{1_715_000_000_000, 20_000_000_000_000, 1_715_000_000_000_000_000}
	batch := kmsg.RecordBatch{Magic: 2, FirstTimestamp: times[0], MaxTimestamp: times[2], LastOffsetDelta: 2, NumRecords: 3}
	for i, millis := range times {
		record := kmsg.Record{OffsetDelta: int32(i), TimestampDelta64: millis - times[0], Value: []byte(`{}`)}
		record.Length = int32(len(record.AppendTo(nil)) - 1)
		batch.Records = record.AppendTo(batch.Records)
	}
	batch.Length = int32(len(batch.AppendTo(nil)) - 12)
	batch.CRC = int32(crc32.Checksum(batch.AppendTo(nil)[21:], crc32.MakeTable(crc32.Castagnoli)))
	topic := kafkatest.Start(t, 1)
	topic.AnswerFetches(func(_ kmsg.FetchRequestTopicPartition, reply *kmsg.FetchResponseTopicPartition) bool {
		reply.HighWatermark, reply.LastStableOffset, reply.RecordBatches = 3, 3, batch.AppendTo(nil)
		return true
	})
	fetched := testkit.Must(topic.Client.Fetch(t.Context(), topic.Start()))
	for i, millis := range times {
		if got := fetched.Records[i].Timestamp.UnixMilli(); got != millis {
			t.Errorf("the time %d is read as %d", millis, got)
		}
	}
}

func TestARecordThatWaitsForAWiderColumnIsNotSetAside(t *testing.T) {
	topic := kafkatest.Start(t, 1)
	place := topic.Start(duck.Column{Name: "price", Type: "BIGINT"})
	place.Origins = "000" + string(stream.Small)
	topic.Produce(0, `{"price":10}`, `{"price":"ten"}`, `{"price":9.99}`, `{"price":11}`)
	batch := testkit.Must(topic.Client.Fetch(t.Context(), place)).Rows(testkit.Must(place.ReadColumns(t.Context())), nil, true)
	if batch.Next.Offset != 2 || batch.Stopped == nil || len(batch.SetAside) != 1 {
		t.Errorf("it has read up to %d, and set aside %v", batch.Next.Offset, batch.SetAside)
	}
}
