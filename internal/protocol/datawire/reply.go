package datawire

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/tidemark/tidemark/internal/protocol/idlist"
	"github.com/tidemark/tidemark/internal/protocol/varint"
	"github.com/tidemark/tidemark/internal/query/choice"
)

// Reply is any frame that a server sends. Each carries the server's load.
type Reply struct {
	Kind Kind
	choice.Report
	// Sums and Missing, the ids asked that the server does not hold, are of a Result.
	Sums
	Missing []uint64
	// Total is the size of the whole result, in a Part or a Result.
	Total int
	// Body is the next bytes of the result, or the message of a Rejected or a Failed.
	Body []byte
	// Key, unless it is 0, says that a Result has no Body, and is parked on its server under this key.
	Key uint64
	// Parked is not sent. A Pool sets it where there is a Key, and the Receiver must Drop it.
	Parked *Parked
	// Took is not sent. A Pool sets it in a final frame to the time since the request
	// was made, unless that had to wait for a dial.
	Took time.Duration
}

// unit is 1 in the fixed-point form of a pace or a share.
const unit = 100

// Size is room enough for the frame of most replies.
func (r *Reply) Size() int { return 80 + 4*len(r.Missing) + len(r.Body) }

// Append appends the reply as a frame.
func (r *Reply) Append(dst []byte, tag uint32) []byte {
	start := len(dst)
	if r.Key == 0 {
		dst = appendHeader(dst, r.Kind, tag)
	} else {
		dst = binary.AppendUvarint(appendHeader(dst, parkedResult, tag), r.Key)
	}
	dst = appendMicros(appendMicros(dst, r.Wait), r.UsualWait)
	for _, n := range [...]int{int(r.Pace*unit + 0.5), int(r.Busy*unit + 0.5), r.Workers, r.Requests} {
		dst = binary.AppendUvarint(dst, uint64(n))
	}
	dst = appendMicros(appendMicros(dst, r.Queued), r.Ran)
	dst = binary.AppendUvarint(dst, uint64(r.Total))
	dst = append(binary.AppendUvarint(dst, uint64(len(r.Body))), r.Body...)
	if r.Kind == Result {
		dst = binary.AppendUvarint(binary.AppendUvarint(dst, r.Segments), r.Rows)
		dst = binary.LittleEndian.AppendUint64(dst, r.Checksum)
		dst = idlist.Append(binary.AppendUvarint(dst, uint64(len(r.Missing))), r.Missing)
		if r.Progress > 0 {
			dst = binary.AppendUvarint(dst, uint64(r.Progress))
		}
	}
	return seal(dst, start)
}

// Decode reads the body of a server's frame. It reuses r.Missing, and r.Body points
// into body. Later fields, from a later build, are skipped.
func (r *Reply) Decode(kind Kind, body []byte) error {
	c := varint.NewCursor(body)
	small := func() int { return int(min(c.Uint(), 1<<30)) }
	limit := MaxResult
	r.Key, r.Parked = 0, nil
	if kind == parkedResult {
		kind, limit, r.Key = Result, MaxLeastPiece, c.Uint()
		if r.Key == 0 {
			return ErrFrame
		}
	}
	r.Kind, r.Wait, r.UsualWait = kind, micros(&c), micros(&c)
	r.Pace, r.Busy = float32(max(small(), 1))/unit, min(float32(small())/unit, 1)
	r.Workers, r.Requests = small(), small()
	r.Queued, r.Ran = micros(&c), micros(&c)
	r.Total, r.Body = int(min(c.Uint(), math.MaxInt)), c.Bytes()
	r.Sums, r.Missing, r.Progress = Sums{}, r.Missing[:0], 0
	if kind == Result {
		r.Segments, r.Rows = c.Uint(), c.Uint()
		if checksum := c.Take(8); checksum != nil {
			r.Checksum = binary.LittleEndian.Uint64(checksum)
		}
		var err error
		r.Missing, err = readIDs(r.Missing, &c)
		if err != nil {
			return err
		}
		if c.Len() > 0 {
			r.Progress = int64(min(c.Uint(), math.MaxInt64))
		}
	}
	if c.Err() != nil || kind < Beat || kind > Cancelled || r.Total > limit {
		return ErrFrame
	}
	return nil
}
