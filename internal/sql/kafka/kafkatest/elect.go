package kafkatest

// The fake cluster has no replication. What its brokers play here follows Partition.scala in Kafka's source.

import (
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tidemark/tidemark/internal/testkit"
)

// Elect gives partition 0 to the other broker, under the next epoch.
func (c *Cluster) Elect() {
	testkit.Check(c.MoveTopicPartition(Topic, 0, 1-c.LeaderFor(Topic, 0)))
	c.producer = c.Producer()
}

// ElectUncleanly does so as if that broker had only the records before an offset. A fetch that has read further under an earlier
// epoch is told where the logs part. For any other, the records from there on stand for those that came after the election.
func (c *Cluster) ElectUncleanly(kept int64) {
	last := c.PartitionInfo(Topic, 0).Epoch
	c.Elect()
	c.AnswerFetches(func(asked kmsg.FetchRequestTopicPartition, reply *kmsg.FetchResponseTopicPartition) bool {
		reply.DivergingEpoch.Epoch, reply.DivergingEpoch.EndOffset = last, kept
		return asked.LastFetchedEpoch == last && asked.FetchOffset > kept
	})
}

// AnswerFetches has a function fill in the reply to each fetch, or return false to leave it to the broker.
func (c *Cluster) AnswerFetches(answer func(kmsg.FetchRequestTopicPartition, *kmsg.FetchResponseTopicPartition) bool) {
	c.ControlKey(int16(kmsg.Fetch), func(r kmsg.Request) (kmsg.Response, error, bool) {
		c.KeepControl()
		request, partition := r.(*kmsg.FetchRequest), kmsg.NewFetchResponseTopicPartition()
		if !answer(request.Topics[0].Partitions[0], &partition) {
			return nil, nil, false
		}
		reply := request.ResponseKind().(*kmsg.FetchResponse)
		reply.Topics = []kmsg.FetchResponseTopic{{TopicID: request.Topics[0].TopicID, Partitions: []kmsg.FetchResponseTopicPartition{partition}}}
		return reply, nil, true
	})
}
