package kafka

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/google/uuid"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// Topic is what the brokers have said of one.
type Topic struct {
	Name string
	// ID is another once the topic has been deleted and made again.
	ID uuid.UUID
	// Asked is a time before each broker last answered, and Unheard names the one whose answer is the oldest.
	Asked   time.Time
	Unheard string
	leaders []leader
	brokers []int32
}

// Partitions counts them.
func (t Topic) Partitions() int32 { return int32(len(t.leaders)) } //nolint:gosec // Kafka counts them in 32 bits.

// describeEvery lets all readers of a topic share one request.
const describeEvery = 100 * time.Millisecond

// described is the last answer about a topic, and the last failure if that came later.
type described struct {
	mu     sync.Mutex
	at     time.Time
	topic  Topic
	err    error
	census census
}

var errOldKafka = errors.New("the brokers do not know topics by id, so one that was made again could not be told from the old: they need Kafka 3.1 or later")

// ErrNoTopic means that a broker knows none of that name. One that is starting can be wrong.
var ErrNoTopic error = kerr.UnknownTopicOrPartition

// Topic describes one.
func (c *Client) Topic(ctx context.Context, name string) (Topic, error) {
	entry, _ := c.topics.LoadOrStore(name, &described{census: census{brokers: map[int32]*witness{}}})
	last := entry.(*described)
	last.mu.Lock()
	defer last.mu.Unlock()
	if time.Since(last.at) >= describeEvery {
		topic, err := describe(ctx, c.kgo, name)
		if ctx.Err() != nil {
			return Topic{}, ctx.Err() // That is no answer for other callers.
		}
		if last.at, last.err = time.Now(), nil; err != nil {
			last.err = fmt.Errorf("topic %q: %w", name, err)
		} else {
			last.topic = last.census.complete(c, topic.noOlderThan(last.topic))
		}
	}
	return last.topic, last.err
}

func describe(ctx context.Context, broker kmsg.Requestor, name string) (Topic, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	topic, request := Topic{Name: name, Asked: time.Now()}, kmsg.NewPtrMetadataRequest()
	request.Topics = []kmsg.MetadataRequestTopic{{Topic: &name}}
	reply, err := request.RequestWith(ctx, broker)
	switch {
	case err != nil:
		return topic, err
	case len(reply.Topics) != 1:
		return topic, errOddReply
	case reply.Topics[0].ErrorCode != 0:
		return topic, kerr.ErrorForCode(reply.Topics[0].ErrorCode)
	case reply.Topics[0].TopicID == uuid.Nil:
		return topic, errOldKafka
	}
	for _, b := range reply.Brokers {
		topic.brokers = append(topic.brokers, b.NodeID)
	}
	topic.ID, topic.leaders = reply.Topics[0].TopicID, make([]leader, len(reply.Topics[0].Partitions))
	for _, p := range reply.Topics[0].Partitions {
		if p.Partition < 0 || p.Partition >= topic.Partitions() {
			return topic, errOddReply
		}
		topic.leaders[p.Partition] = leader{p.Leader, epochOf(p.LeaderEpoch)}
	}
	return topic, nil
}

var errOddReply = errors.New("a broker's reply is not about what was asked")

// Starts returns the first offset that each partition still has.
func (c *Client) Starts(ctx context.Context, t Topic) ([]int64, error) {
	const earliest = -2
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	request, asked := kmsg.NewPtrListOffsetsRequest(), kmsg.ListOffsetsRequestTopic{Topic: t.Name}
	for i := range t.Partitions() {
		p := kmsg.NewListOffsetsRequestTopicPartition()
		p.Partition, p.Timestamp = i, earliest
		asked.Partitions = append(asked.Partitions, p)
	}
	request.Topics = append(request.Topics, asked)
	reply, err := request.RequestWith(ctx, c.kgo)
	if err != nil {
		return nil, fmt.Errorf("topic %q: %w", t.Name, err)
	}
	offsets, found := make([]int64, t.Partitions()), 0
	for _, topic := range reply.Topics {
		for _, p := range topic.Partitions {
			if err := kerr.ErrorForCode(p.ErrorCode); err != nil {
				return nil, fmt.Errorf("partition %d of topic %q: %w", p.Partition, t.Name, err)
			}
			if p.Partition >= 0 && p.Partition < t.Partitions() {
				offsets[p.Partition] = p.Offset
				found++
			}
		}
	}
	if found != len(offsets) {
		return nil, errOddReply
	}
	return offsets, nil
}
