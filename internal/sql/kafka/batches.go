package kafka

// The client library gives records alone. Two things are only in their batches: the epoch of a marker or an aborted record,
// and a time that does not fit in 64 bits of nanoseconds.

import (
	"encoding/binary"
	"math"
	"sort"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
)

const (
	// A batch begins with its first offset and its length, and has the number of its format at magicAt.
	batchPrefix, magicAt, batchMagic = 12, 16, 2
	// These are bits of its attributes.
	codecBits, logAppendTime = 0b111, 0b1000
	// lastSafeTime is in the year 2262.
	lastSafeTime = math.MaxInt64 / int64(time.Millisecond)
)

// readBatches follows the library's reading of the same bytes.
func (c *Client) readBatches(in []byte, f *Fetched) error {
	for len(in) > magicAt {
		length := batchPrefix + int(binary.BigEndian.Uint32(in[batchPrefix-4:]))
		if length > len(in) {
			break // A reply may end with part of one.
		}
		batch := kmsg.RecordBatch{FirstOffset: int64(binary.BigEndian.Uint64(in)), PartitionLeaderEpoch: -1} //nolint:gosec // It is signed.
		if in[magicAt] == batchMagic {
			if err := batch.ReadFrom(in[:length]); err != nil {
				return err
			}
		}
		if in = in[length:]; batch.FirstOffset >= f.To {
			break
		}
		if epoch := epochOf(batch.PartitionLeaderEpoch); len(f.terms) == 0 || f.terms[len(f.terms)-1].Epoch != epoch {
			f.terms = append(f.terms, Position{batch.FirstOffset, epoch})
		}
		if max(batch.FirstTimestamp, batch.MaxTimestamp) > lastSafeTime || batch.FirstTimestamp < -lastSafeTime {
			if err := c.mendTimes(&batch, f); err != nil {
				return err
			}
		}
	}
	return nil
}

// mendTimes gives a batch's records the times that their producer wrote.
func (c *Client) mendTimes(batch *kmsg.RecordBatch, f *Fetched) error {
	if batch.Attributes&logAppendTime != 0 {
		return nil // They have the broker's.
	}
	in, err := c.decompressor.Decompress(batch.Records, kgo.CompressionCodecType(batch.Attributes&codecBits)) //nolint:gosec // It has three bits.
	if err != nil {
		return err
	}
	for len(in) > 0 {
		var record kmsg.Record
		length, used := binary.Varint(in)
		if used <= 0 || length < 0 || length > int64(len(in)-used) || record.ReadFrom(in[:used+int(length)]) != nil {
			return errOddReply
		}
		in = in[used+int(length):]
		offset := batch.FirstOffset + int64(record.OffsetDelta)
		if i := f.before(offset); i < len(f.Records) && f.Records[i].Offset == offset {
			f.Records[i].Timestamp = time.UnixMilli(batch.FirstTimestamp + record.TimestampDelta64)
		}
	}
	return nil
}

// before counts the records before an offset.
func (f Fetched) before(offset int64) int {
	return sort.Search(len(f.Records), func(i int) bool { return f.Records[i].Offset >= offset })
}
