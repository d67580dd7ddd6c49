package server

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/dataserver"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/kafka"
	"github.com/tidemark/tidemark/internal/sql/kafka/kafkatest"
	"github.com/tidemark/tidemark/internal/testkit"
)

// topicRig has an engine, and a topic of one partition whose rows have the column x.
type topicRig struct {
	*rig
	topic *kafkatest.Cluster
	start kafka.Place
}

func newTopicRig(t *testing.T) topicRig {
	r := topicRig{rig: newRig(t), topic: kafkatest.Start(t, 1)}
	r.kafka, r.start = r.topic.Client, r.topic.Start(duck.Column{Name: "x", Type: "BIGINT"})
	return r
}

func segmentAt(id uint64, place kafka.Place) client.SegmentInfo {
	segment := unbounded(id, place.String())
	segment.Growing = true
	return segment
}

// look returns a segment's values and progress, once it has read all that it could at the time of the call.
func (r topicRig) look(id uint64) (values string, progress int64) {
	r.t.Helper()
	now := time.Now().UnixMilli()
	clustertest.Eventually(r.t, clustertest.Patience, func() error {
		if held := r.replica(id); held.readAt <= now {
			return fmt.Errorf("it has not read up to now: %v", held.troubles())
		}
		return nil
	})
	values, progress, err := r.send(orderOf("coalesce(list(x ORDER BY x), [])", "BIGINT"), dataserver.Request{IDs: []uint64{id}})
	clustertest.Must(r.t, err)
	return values, progress
}

func (r topicRig) awaitWarning(id uint64, text string) {
	r.t.Helper()
	clustertest.Eventually(r.t, clustertest.Patience, func() error {
		if got := r.Warnings()[id]; !strings.Contains(got, text) {
			return fmt.Errorf("its warning is %q, and lacks %q", got, text)
		}
		return nil
	})
}

// later returns a time that is after all that has happened so far.
func later() int64 { return time.Now().UnixMilli() + 1 }

func TestATopicsReplicaHasOnlyCommittedRecordsAndNoProgressPastAnOpenTransaction(t *testing.T) {
	r := newTopicRig(t)
	testkit.Check(r.loadSegment(segmentAt(1, r.start)))
	producer := r.topic.Producer(kgo.TransactionalID("one"), kgo.TransactionTimeout(10*time.Minute))
	for i, c := range []struct {
		end          kgo.TransactionEndTry
		open, closed string
	}{{kgo.TryAbort, "[]", "[10]"}, {kgo.TryCommit, "[10]", "[1, 10, 11]"}} {
		testkit.Check(producer.BeginTransaction())
		r.topic.ProduceBy(producer, 0, fmt.Sprintf(`{"x":%d}`, i))
		r.topic.Produce(0, fmt.Sprintf(`{"x":%d}`, 10+i))
		acknowledged := later()
		time.Sleep(300 * time.Millisecond) // A wrong progress would be well past that by then.
		if got, progress := r.look(1); got != c.open || progress >= acknowledged {
			t.Fatalf("behind an open transaction it has %s, and its progress is %d ms past a record that it lacks", got, progress-acknowledged)
		}
		testkit.Check(producer.EndTransaction(t.Context(), c.end))
		// The partition now ends in a marker.
		clustertest.Eventually(t, clustertest.Patience, func() error {
			got, progress := r.look(1)
			if progress < acknowledged {
				return fmt.Errorf("its progress is %d ms short", acknowledged-progress)
			}
			if got != c.closed {
				t.Fatalf("it has %s, want %s", got, c.closed)
			}
			return nil
		})
	}
	// A successor may start at any offset: at an aborted record, a marker, or the end.
	for offset, want := range []string{"[1, 10, 11]", "[1, 10, 11]", "[1, 11]", "[1, 11]", "[11]", "[]", "[]"} {
		id, place := uint64(offset+2), r.start
		place.Offset = int64(offset)
		testkit.Check(r.loadSegment(segmentAt(id, place)))
		if got, _ := r.look(id); got != want {
			t.Errorf("from offset %d it has %s, want %s", offset, got, want)
		}
	}
}

func TestATopicsReplicaReadsPastCompactedOffsets(t *testing.T) {
	r := topicRig{rig: newRig(t), topic: kafkatest.Start(t, 1)}
	testkit.Check(r.topic.DeleteTopic(kafkatest.Topic))
	testkit.Check(r.topic.CreateTopic(kafkatest.Topic, 1, map[string]string{"cleanup.policy": "compact"}))
	producer := r.topic.Producer()
	for i, key := range "aabac" {
		testkit.Check(producer.ProduceSync(t.Context(), kgo.KeyStringRecord(string(key), fmt.Sprintf(`{"x":%d}`, i))).FirstErr())
	}
	r.topic.Compact()
	r.kafka, r.start = r.topic.Client, r.topic.Start(duck.Column{Name: "x", Type: "BIGINT"})
	r.start.Offset = r.topic.PartitionInfo(kafkatest.Topic, 0).LogStartOffset
	testkit.Check(r.loadSegment(segmentAt(1, r.start)))
	if got, _ := r.look(1); got != "[2, 3, 4]" {
		t.Errorf("it has %s", got)
	}
}

func TestALoadOfABacklogOutlastsAMoveOfItsLeader(t *testing.T) {
	r := newTopicRig(t)
	producer, large := r.topic.Producer(kgo.ProducerBatchCompression(kgo.NoCompression())), strings.Repeat(" ", 700<<10)
	for i := range 3 { // Each takes a fetch.
		r.topic.ProduceBy(producer, 0, fmt.Sprintf(`{"x":%d}%s`, i, large))
	}
	var moved atomic.Bool
	r.topic.ControlKey(int16(kmsg.Fetch), func(request kmsg.Request) (kmsg.Response, error, bool) {
		if request.(*kmsg.FetchRequest).Topics[0].Partitions[0].FetchOffset == 0 {
			return nil, nil, false
		}
		moved.Store(true)
		reply := request.ResponseKind().(*kmsg.FetchResponse)
		reply.ErrorCode = kerr.NotLeaderForPartition.Code
		return reply, nil, true
	})
	clustertest.Must(t, r.loadSegment(segmentAt(1, r.start)))
	if got, _ := r.look(1); got != "[0, 1, 2]" || !moved.Load() {
		t.Errorf("it has %s, and a fetch was refused: %t", got, moved.Load())
	}
}

func TestEveryReplicaStopsAtABadRecordUnlessItsRuleSetsThoseAside(t *testing.T) {
	r := newTopicRig(t)
	r.topic.Produce(0, `{"x":1}`, `{"x":9223372036854775808}`, `{"x":2}`, ``, `[]`, `{"x":5,"_kafka_offset":0}`, `{"\u0000":1}`, `{"x":3,"y":4}`)
	aside := r.start
	aside.SetAside = true
	testkit.Check(r.Load(t.Context(), []client.SegmentInfo{segmentAt(1, r.start), segmentAt(2, aside)}))
	if got, progress := r.look(1); got != "[1]" || progress != noProgress {
		t.Errorf("it has %s, and the progress %d", got, progress)
	}
	r.awaitWarning(1, "the record at offset 1 of partition 0 is no row")
	if got, _ := r.look(2); got != "[1, 2, 3]" {
		t.Errorf("with bad records set aside it has %s", got)
	}
	o := orderOf("count(y)", "BIGINT")
	said := fmt.Sprint(warningsFor(&o, []*replica{r.replica(2)}))
	if !strings.Contains(said, "5 since it was last sealed") || !strings.Contains(said, `to add ["y"]`) {
		t.Errorf("an answer's warnings are %s", said)
	}
	o.Share.Columns[0].Name = "y"
	if got, _, err := r.send(o, dataserver.Request{IDs: []uint64{2}}); err == nil {
		t.Errorf("a field that it does not read was counted as %s", got)
	}
}

func TestATopicsProgressStopsAtANewPartitionAndItsReplicaReadsNoOtherTopic(t *testing.T) {
	r := newTopicRig(t)
	r.topic.Produce(0, `{"x":1}`, `{"x":2}`)
	testkit.Check(r.loadSegment(segmentAt(1, r.start)))
	r.topic.Grow(2)
	grown := later()
	r.awaitWarning(1, "new partitions")
	time.Sleep(300 * time.Millisecond) // A wrong progress would be well past that by then.
	if _, progress := r.look(1); progress >= grown {
		t.Errorf("its progress is %d ms past the new partition", progress-grown)
	}

	testkit.Check(r.topic.DeleteRecords(kafkatest.Topic, 0, 1))
	if err := r.loadSegment(segmentAt(2, r.start)); err == nil || !strings.Contains(err.Error(), "no longer has") {
		t.Errorf("a segment whose first record is deleted was loaded with %v", err)
	}
	r.topic.Remake(1)
	r.topic.Produce(0, `{"x":7}`, `{"x":8}`, `{"x":9}`)
	r.awaitWarning(1, "made again")
	if got, err := r.ask("sum(x)", "BIGINT", 1); got != "3" {
		t.Errorf("its rows sum to %s, %v", got, err)
	}
}

// BenchmarkAReplicaReadsATopic counts the CPU time of the whole process, which has the broker too.
func BenchmarkAReplicaReadsATopic(b *testing.B) {
	const rows = 1_000_000
	topic := kafkatest.Start(b, 1)
	values, columns := kafkatest.Clicks(rows)
	topic.Produce(0, values...)
	segment, e := segmentAt(1, topic.Start(columns...)), testkit.Must(open(b.Context(), b.TempDir(), 1<<30, 1, quiet))
	e.kafka, e.stateOf = topic.Client, func(uint64) client.HoldingState { return client.Kept }
	b.Cleanup(func() {
		e.following.Wait()
		e.close()
	})
	began := kafkatest.CPU()
	for ; b.Loop(); segment.ID++ {
		testkit.Check(e.Load(b.Context(), []client.SegmentInfo{segment}))
		if got := e.replica(segment.ID).topic.next.Offset; got != rows {
			b.Fatalf("it has read %d records", got)
		}
		testkit.Check(e.Unload([]uint64{segment.ID}))
	}
	b.ReportMetric(float64(b.N*rows)/(kafkatest.CPU()-began).Seconds(), "rows/cpu-s")
}
