package kafka_test

import (
	"context"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tidemark/tidemark/internal/sql/kafka/kafkatest"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestAHungBrokerThatLeadsNothingHoldsUpNoFetch(t *testing.T) {
	t.Parallel()
	topic := kafkatest.Start(t, 1)
	place, hung := topic.Start(), 1-topic.LeaderFor(kafkatest.Topic, 0)
	topic.ControlKey(int16(kmsg.Metadata), func(kmsg.Request) (kmsg.Response, error, bool) {
		if topic.KeepControl(); topic.CurrentNode() == hung {
			topic.SleepControl(func() { <-t.Context().Done() })
		}
		return nil, nil, false
	})
	var err error
	for try := 0; err == nil && try < 20; try++ {
		time.Sleep(describedAgain)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		_, err = topic.Client.Fetch(ctx, place)
		cancel()
	}
	testkit.KnownBug(t, "a fetch waits for whichever broker was asked to describe its topic", err != nil)
}
