package kafka

// A fetch's high watermark is the partition's end only if it is from the latest leader, and that has caught up with the one before.

import (
	"context"
	"slices"

	"github.com/google/uuid"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// leader is a partition's. Its node is negative while there is none.
type leader struct {
	node  int32
	epoch Epoch
}

func (t Topic) leaderOf(partition int32) (leader, error) {
	if partition >= t.Partitions() || t.leaders[partition].node < 0 {
		return leader{}, kerr.LeaderNotAvailable
	}
	return t.leaders[partition], nil
}

// noOlderThan keeps what an earlier answer knew better. A broker that is cut off from the controller goes on giving old news.
func (t Topic) noOlderThan(earlier Topic) Topic {
	if t.ID != earlier.ID {
		return t
	}
	t.leaders = slices.Clone(t.leaders)
	for i, known := range earlier.leaders {
		if i == len(t.leaders) {
			t.leaders = append(t.leaders, known)
		} else if t.leaders[i].epoch < known.epoch {
			t.leaders[i] = known
		}
	}
	return t
}

type partitionOf struct {
	topic     uuid.UUID
	partition int32
}

// awaitLeader fails while a new leader holds back records that the last one acknowledged. Its fetches would
// succeed, with a high watermark that is too low. Only a request for the latest offset is refused then (KIP-207).
func (c *Client) awaitLeader(ctx context.Context, t Topic, partition int32) error {
	key, present := partitionOf{t.ID, partition}, t.leaders[partition]
	if known, _ := c.caughtUp.Load(key); known == present {
		return nil
	}
	if _, err := c.End(ctx, t, partition); err != nil {
		return err
	}
	c.caughtUp.Store(key, present)
	return nil
}

// End returns the offset of a partition's next record.
func (c *Client) End(ctx context.Context, t Topic, partition int32) (int64, error) {
	const latest = -1
	leader, err := t.leaderOf(partition)
	if err != nil {
		return 0, err
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	request, asked := kmsg.NewPtrListOffsetsRequest(), kmsg.NewListOffsetsRequestTopicPartition()
	asked.Partition, asked.Timestamp, asked.CurrentLeaderEpoch = partition, latest, leader.epoch.kafkas()
	request.Topics = []kmsg.ListOffsetsRequestTopic{{Topic: t.Name, Partitions: []kmsg.ListOffsetsRequestTopicPartition{asked}}}
	reply, err := request.RequestWith(ctx, c.kgo.Broker(int(leader.node)))
	switch {
	case err != nil:
		return 0, err
	case len(reply.Topics) != 1 || len(reply.Topics[0].Partitions) != 1:
		return 0, errOddReply
	}
	end := reply.Topics[0].Partitions[0]
	return end.Offset, kerr.ErrorForCode(end.ErrorCode)
}
