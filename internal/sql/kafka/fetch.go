package kafka

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
)

const (
	// fetchBytes is as they are stored, perhaps compressed. A broker still sends one batch that is larger.
	fetchBytes = 1 << 20
	// fetchByID is the first version of the request that names its topic by id.
	fetchByID     = 13
	readCommitted = 1
)

// Fetched is a partition's committed records from some offset on.
type Fetched struct {
	Records []*kgo.Record
	// Next is where to go on. It is past any transactions' markers, aborted records and compacted ones.
	Next int64
	// Start is the first offset that the partition still has. Stable is where its first open transaction begins, or else End.
	Start, Stable, End int64
	// Asked is a time before the broker answered.
	Asked time.Time
	Topic Topic
}

// ErrLost means that Kafka no longer has the offset that was asked for.
var ErrLost = errors.New("Kafka no longer has its records") //nolint:staticcheck // It is a name.

// CheckID refuses a place in an earlier topic of the same name.
func (t Topic) CheckID(p Place) error {
	if t.ID != p.ID {
		return fmt.Errorf("%w: topic %q has been deleted and made again", ErrLost, t.Name)
	}
	return nil
}

// Fetch does not wait for records to come.
func (c *Client) Fetch(ctx context.Context, p Place) (f Fetched, err error) {
	if f.Topic, err = c.Topic(ctx, p.Topic); err != nil {
		return f, err
	}
	if err := f.Topic.CheckID(p); err != nil {
		return f, err
	}
	if err := c.fetch(ctx, p, &f); err != nil {
		return f, fmt.Errorf("%s: %w", p.Where(), err)
	}
	return f, nil
}

func (c *Client) fetch(ctx context.Context, p Place, f *Fetched) error {
	if p.Partition >= f.Topic.Partitions() || f.Topic.leaders[p.Partition] < 0 {
		return kerr.LeaderNotAvailable
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	request, partition := kmsg.NewPtrFetchRequest(), kmsg.NewFetchRequestTopicPartition()
	partition.Partition, partition.FetchOffset, partition.PartitionMaxBytes = p.Partition, p.Offset, fetchBytes
	request.MaxBytes, request.IsolationLevel = fetchBytes, readCommitted
	request.Topics = []kmsg.FetchRequestTopic{{Topic: p.Topic, TopicID: p.ID, Partitions: []kmsg.FetchRequestTopicPartition{partition}}}
	f.Asked = time.Now()
	reply, err := request.RequestWith(ctx, c.kgo.Broker(int(f.Topic.leaders[p.Partition])))
	switch {
	case err != nil:
		return err
	case reply.ErrorCode != 0:
		return kerr.ErrorForCode(reply.ErrorCode)
	case reply.Version < fetchByID:
		return errOldKafka
	case len(reply.Topics) != 1 || len(reply.Topics[0].Partitions) != 1:
		return errOddReply
	}
	options := kgo.ProcessFetchPartitionOpts{Offset: p.Offset, IsolationLevel: kgo.ReadCommitted(), Topic: p.Topic, Partition: p.Partition}
	got, next := kgo.ProcessFetchPartition(options, &reply.Topics[0].Partitions[0], c.decompressor, nil)
	switch {
	case errors.Is(got.Err, kerr.OffsetOutOfRange):
		return ErrLost
	case got.Err != nil:
		return got.Err
	case got.LastStableOffset < 0: // Or the reader would take itself to be at the end.
		return kerr.OffsetNotAvailable
	}
	f.Records, f.Next = got.Records, next
	f.Start, f.Stable, f.End = got.LogStartOffset, got.LastStableOffset, got.HighWatermark
	return nil
}
