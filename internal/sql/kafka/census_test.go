package kafka_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/sql/kafka/kafkatest"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestATopicIsKnownOnlyAsFarAsEveryBrokerHasAnswered(t *testing.T) {
	const current = 1
	topic := kafkatest.Start(t, 1)
	old := testkit.Must(kmsg.NewPtrMetadataRequest().RequestWith(t.Context(), topic.Producer()))
	topic.Grow(2)
	grown, heard := time.Now(), make(chan struct{})
	// One broker lags, and the other cannot be reached at first.
	topic.ControlKey(int16(kmsg.Metadata), func(r kmsg.Request) (kmsg.Response, error, bool) {
		topic.KeepControl()
		if topic.CurrentNode() != current {
			reply := *old
			reply.Version = r.GetVersion()
			return &reply, nil, true
		}
		select {
		case <-heard:
			return nil, nil, false
		default:
			return nil, errors.New("it is cut off"), true
		}
	})
	reader := topic.NewClient()
	await := func(partitions int32) {
		clustertest.Eventually(t, clustertest.Patience, func() error {
			got, err := reader.Topic(t.Context(), kafkatest.Topic)
			if err == nil && got.Partitions() == 1 && got.Asked.After(grown) {
				t.Fatal("it is said to have had one partition after it had gained another")
			}
			if err != nil || got.Partitions() != partitions || partitions == 2 && !got.Asked.After(grown) {
				return errors.Join(err, fmt.Errorf("it is %+v", got))
			}
			return nil
		})
	}
	await(1)
	close(heard)
	await(2)
}
