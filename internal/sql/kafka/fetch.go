package kafka

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tidemark/tidemark/internal/backoff"
)

const (
	// fetchBytes is as they are stored, perhaps compressed. A broker still sends one batch that is larger.
	fetchBytes = 1 << 20
	// fetchByID is the first version of the request that names its topic by id.
	fetchByID     = 13
	readCommitted = 1
)

// Fetched is a partition's committed records from some position on.
type Fetched struct {
	Span
	Records []*kgo.Record
	// Start is the first offset that the partition still has. Stable is where its first open transaction begins, or else End.
	Start, Stable, End int64
	// Asked is a time before the broker answered.
	Asked time.Time
	Topic Topic

	reply *kmsg.FetchResponse
}

// ErrLost means that Kafka no longer has the position that was asked for.
var ErrLost = errors.New("Kafka no longer has its records") //nolint:staticcheck // It is a name.

// Parted is an [ErrLost] for which the partition has other records from an earlier offset on, or will have.
// Its position is in the partition's present log.
type Parted struct{ Position }

func (p Parted) Error() string {
	return fmt.Sprintf("%v: an unclean election has replaced those from offset %d on", ErrLost, p.Offset)
}

func (Parted) Unwrap() error { return ErrLost }

// CheckID refuses a place in an earlier topic of the same name.
func (t Topic) CheckID(p Place) error {
	if t.ID != p.ID {
		return fmt.Errorf("%w: topic %q has been deleted and made again", ErrLost, t.Name)
	}
	return nil
}

// Fetch does not wait for records to come. It does wait for as long as a quota holds it back.
func (c *Client) Fetch(ctx context.Context, p Place) (f Fetched, err error) {
	for {
		if f.Topic, err = c.Topic(ctx, p.Topic); err != nil {
			return f, err
		}
		if err := f.Topic.CheckID(p); err != nil {
			return f, err
		}
		if err := c.ask(ctx, p, &f); err != nil {
			return f, fmt.Errorf("%s: %w", p.Where(), err)
		}
		if throttled := len(f.reply.Topics) == 0 && f.reply.ThrottleMillis > 0; !throttled {
			break
		}
		if !backoff.Sleep(ctx, time.Duration(f.reply.ThrottleMillis)*time.Millisecond) {
			return f, ctx.Err()
		}
	}
	f.Span = Span{From: p.Position, left: p.left()}
	if err := c.decode(p.Partition, &f); err != nil {
		return f, fmt.Errorf("%s: %w", p.Where(), err)
	}
	return f, nil
}

// ask sets the reply, and when it was asked for.
func (c *Client) ask(ctx context.Context, p Place, f *Fetched) (err error) {
	leader, err := f.Topic.leaderOf(p.Partition)
	if err != nil {
		return err
	}
	if leader.epoch != 0 && leader.epoch < p.Epoch {
		return kerr.FencedLeaderEpoch // A later leader has written the record before.
	}
	if err := c.awaitLeader(ctx, f.Topic, p.Partition); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	request, partition := kmsg.NewPtrFetchRequest(), kmsg.NewFetchRequestTopicPartition()
	partition.Partition, partition.FetchOffset, partition.PartitionMaxBytes = p.Partition, p.Offset, fetchBytes
	partition.CurrentLeaderEpoch, partition.LastFetchedEpoch = leader.epoch.kafkas(), p.Epoch.kafkas()
	request.MaxBytes, request.IsolationLevel = fetchBytes, readCommitted
	request.Topics = []kmsg.FetchRequestTopic{{Topic: p.Topic, TopicID: p.ID, Partitions: []kmsg.FetchRequestTopicPartition{partition}}}
	f.Asked = time.Now()
	f.reply, err = request.RequestWith(ctx, c.kgo.Broker(int(leader.node)))
	switch {
	case err != nil:
		return err
	case f.reply.Version < fetchByID:
		return errOldKafka
	}
	return kerr.ErrorForCode(f.reply.ErrorCode)
}

// decode reads the reply from where its span begins.
func (c *Client) decode(partition int32, f *Fetched) error {
	if len(f.reply.Topics) != 1 || len(f.reply.Topics[0].Partitions) != 1 {
		return errOddReply
	}
	reply := &f.reply.Topics[0].Partitions[0]
	options := kgo.ProcessFetchPartitionOpts{Offset: f.From.Offset, IsolationLevel: kgo.ReadCommitted(), Partition: partition}
	got, next := kgo.ProcessFetchPartition(options, reply, c.decompressor, nil)
	switch {
	case errors.Is(got.Err, kerr.OffsetOutOfRange):
		return ErrLost
	case got.Err != nil:
		return got.Err
	case reply.DivergingEpoch.EndOffset >= 0:
		return f.partedFrom(Position{reply.DivergingEpoch.EndOffset, epochOf(reply.DivergingEpoch.Epoch)})
	case got.LastStableOffset < 0: // Or the reader would take itself to be at the end.
		return kerr.OffsetNotAvailable
	}
	f.To, f.Records = next, got.Records
	f.Start, f.Stable, f.End = got.LogStartOffset, got.LastStableOffset, got.HighWatermark
	err := c.readBatches(reply.RecordBatches, f)
	f.Records = slices.DeleteFunc(f.Records, func(r *kgo.Record) bool { return f.repeats(r.Offset) })
	return err
}

// Bytes returns the broker's reply, for [Client.Replay].
func (f Fetched) Bytes() []byte {
	reply := *f.reply
	reply.Version = fetchByID
	return reply.AppendTo(nil)
}

// Replay reads the reply to an earlier fetch again, and returns a part of its span with the records of that.
func (c *Client) Replay(reply []byte, partition int32, whole Span, from, to int64) (Fetched, error) {
	f := Fetched{Span: Span{From: whole.From, left: whole.left}, reply: &kmsg.FetchResponse{Version: fetchByID}}
	if err := f.reply.ReadFrom(reply); err != nil {
		return Fetched{}, err
	}
	// A reader that began later would miss the marker that ends an aborted transaction, and take the producer's next for more of it.
	if err := c.decode(partition, &f); err != nil {
		return Fetched{}, err
	}
	part := Span{From: f.At(from), To: min(f.To, to), terms: f.terms}
	return Fetched{Span: part, Records: f.Records[f.before(from):f.before(to)]}, nil
}
