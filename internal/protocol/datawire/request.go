package datawire

import (
	"encoding/binary"
	"time"

	"github.com/tidemark/tidemark/internal/protocol/idlist"
	"github.com/tidemark/tidemark/internal/protocol/varint"
	"github.com/tidemark/tidemark/internal/query/choice"
)

// Query is what all the requests of one query share.
type Query struct {
	Table      []byte
	Start, End int64
	// Flow names whose load this is, so that a full server refuses that and no other.
	Flow                   uint32
	Priority               choice.Priority
	RequestID, TraceParent []byte
	Payload                []byte
	// Client is the name that the query gave, so that servers can say whose work they do.
	Client []byte
}

// Request asks a server to answer for exactly these segments.
type Request struct {
	*Query
	choice.Terms
	// Version is the version that the router planned on.
	Version uint64
	// Timeout counts from the request's arrival, since clocks are never compared.
	Timeout time.Duration
	IDs     []uint64
	// Needs must be held too, and are not read.
	Needs    []uint64
	Delivery Delivery
	// Packed is only for sending.
	Packed idlist.Packed
}

// Size is room enough for the frame of most requests.
func (r *Request) Size() int {
	return 74 + len(r.Client) + len(r.Table) + len(r.RequestID) + len(r.TraceParent) + len(r.Payload) + r.Packed.Size(len(r.IDs)) + 4*len(r.Needs)
}

// Append appends the request as an Ask frame. It takes at most MaxIDs ids.
func (r *Request) Append(dst []byte, tag uint32) []byte {
	start := len(dst)
	dst = binary.AppendUvarint(appendHeader(dst, Ask, tag), r.Version)
	for _, d := range [...]time.Duration{r.Timeout, r.Expect, r.Yield, r.Patience} {
		dst = appendMicros(dst, d)
	}
	flags := byte(r.Priority-choice.Low)<<1 | byte(r.Delivery)<<3
	dst = binary.LittleEndian.AppendUint32(append(dst, flags), r.Flow)
	dst = binary.LittleEndian.AppendUint64(dst, uint64(r.Start))
	dst = binary.LittleEndian.AppendUint64(dst, uint64(r.End))
	for _, text := range [...][]byte{r.Table, r.RequestID, r.TraceParent, r.Payload} {
		dst = append(binary.AppendUvarint(dst, uint64(len(text))), text...)
	}
	dst = binary.AppendUvarint(dst, uint64(len(r.IDs)))
	dst = r.Packed.Append(dst, r.IDs)
	if len(r.Client)+len(r.Needs) > 0 {
		dst = append(binary.AppendUvarint(dst, uint64(len(r.Client))), r.Client...)
	}
	if len(r.Needs) > 0 {
		dst = idlist.Append(binary.AppendUvarint(dst, uint64(len(r.Needs))), r.Needs)
	}
	return seal(dst, start)
}

// Decode reads the body of an Ask frame into r and its Query. It reuses r.IDs, and
// the Query's texts point into body. Later fields, from a later build, are skipped.
func (r *Request) Decode(body []byte) error {
	c := varint.NewCursor(body)
	r.Version = c.Uint()
	r.Timeout, r.Expect, r.Yield, r.Patience = micros(&c), micros(&c), micros(&c), micros(&c)
	fixed := c.Take(21)
	if fixed == nil {
		return ErrFrame
	}
	r.Priority = min(choice.Priority(fixed[0]>>1&3)+choice.Low, choice.High)
	r.Delivery = Delivery(fixed[0] >> 3 & 3)
	r.Flow = binary.LittleEndian.Uint32(fixed[1:])
	r.Start, r.End = int64(binary.LittleEndian.Uint64(fixed[5:])), int64(binary.LittleEndian.Uint64(fixed[13:]))
	r.Table, r.RequestID, r.TraceParent, r.Payload = c.Bytes(), c.Bytes(), c.Bytes(), c.Bytes()
	var err error
	if r.IDs, err = readIDs(r.IDs[:0], &c); err != nil {
		return err
	}
	r.Client = nil
	if c.Len() > 0 {
		r.Client = c.Bytes()
	}
	r.Needs = nil
	if c.Len() > 0 {
		if r.Needs, err = readIDs(nil, &c); err != nil {
			return err
		}
	}
	if c.Err() != nil || len(r.Payload) > MaxPayload || max(len(r.Table), len(r.Client), len(r.RequestID), len(r.TraceParent)) > maxName {
		return ErrFrame
	}
	return nil
}

// maxName bounds the other texts of a request, which a server may keep after it.
const maxName = 4 << 10

// readIDs reads a count and its blocks, and gives any error that c has had.
func readIDs(dst []uint64, c *varint.Cursor) ([]uint64, error) {
	count := c.Uint()
	if count > MaxIDs || c.Err() != nil {
		return dst, ErrFrame
	}
	dst, ok := idlist.Read(dst, c, int(count))
	if !ok {
		return dst, ErrFrame
	}
	return dst, nil
}

// AppendCancel appends a frame that withdraws a request.
func AppendCancel(dst []byte, tag uint32) []byte { return appendHeader(dst, Cancel, tag) }

// appendMicros rounds up, so that no time but zero is sent as zero.
func appendMicros(dst []byte, d time.Duration) []byte {
	return binary.AppendUvarint(dst, uint64((max(d, 0)+time.Microsecond-1)/time.Microsecond))
}

// longest keeps sums of times from overflowing, whatever the peer sends.
const longest = 24 * time.Hour

func micros(c *varint.Cursor) time.Duration {
	return time.Duration(min(c.Uint(), uint64(longest/time.Microsecond))) * time.Microsecond
}
