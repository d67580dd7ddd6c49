// Package receipt is the stream in which a stub tells what it was really asked.
// It is the evidence for the promise that a query goes only to listed replicas,
// so it depends on neither placement nor plan.
//
//	stream = "tidemark-receipts/1\n" batch...
//	batch  = length:u32 dropped:uvarint names receipt...
//	names  = count:uvarint (id:uvarint table name)...    (an id before its first use; seldom again)
//	receipt = version:uvarint ids
package receipt

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/protocol/holdings"
	"github.com/tidemark/tidemark/internal/protocol/varint"
)

const (
	// Path is where a stub serves the stream. Once the reply's header has
	// arrived, every later request is in it.
	Path = "/v1/receipts"
	// Interval is the longest that a running stub holds a receipt back.
	Interval = 250 * time.Millisecond
	// Magic starts a stream and names its format.
	Magic = "tidemark-receipts/1\n"

	maxBatch = 1 << 30
)

// Receipt is one request that a stub received.
type Receipt struct {
	Version uint64
	IDs     []uint64
}

// Name says which segment an id stands for.
type Name struct{ Table, Segment string }

// Append adds one receipt to a list of them.
func Append(list []byte, version uint64, ids []uint64) []byte {
	return varint.AppendIDs(binary.AppendUvarint(list, version), ids)
}

// AppendBatch appends a batch that carries a list made by [Append], the names
// that it needs, and the number of receipts left out since the last batch.
func AppendBatch(dst, list []byte, names []holdings.Segment, dropped uint64) []byte {
	start := len(dst)
	dst = binary.AppendUvarint(binary.AppendUvarint(append(dst, 0, 0, 0, 0), dropped), uint64(len(names)))
	for _, s := range names {
		dst = varint.AppendText(varint.AppendText(binary.AppendUvarint(dst, s.ID), s.Table), s.Name)
	}
	dst = append(dst, list...)
	binary.LittleEndian.PutUint32(dst[start:], uint32(len(dst)-start-4))
	return dst
}

// Reader reads one stream.
type Reader struct {
	in      *bufio.Reader
	started bool
	batch   []byte
	rest    varint.Cursor
	ids     []uint64
	names   map[uint64]Name
	dropped uint64
}

// NewReader reads the stream in r, live or from a copy.
func NewReader(r io.Reader) *Reader {
	return &Reader{in: bufio.NewReader(r), names: map[uint64]Name{}}
}

// Next returns the next receipt, whose IDs are valid until the next call. The
// stream ends in [io.EOF], even in the middle of a batch, as when the stub was
// killed.
func (r *Reader) Next() (Receipt, error) {
	for r.rest.Len() == 0 {
		if err := r.nextBatch(); errors.Is(err, io.ErrUnexpectedEOF) {
			return Receipt{}, io.EOF
		} else if err != nil {
			return Receipt{}, err
		}
	}
	version := r.rest.Uint()
	r.ids = r.rest.IDs(r.ids[:0])
	return Receipt{version, r.ids}, r.rest.Err()
}

// Name returns the segment behind an id that Next has returned. It reports
// false if the stub has no record of the id, as after the loss of its disk.
func (r *Reader) Name(id uint64) (Name, bool) {
	name, ok := r.names[id]
	return name, ok
}

// Dropped returns how many receipts the stub has left out so far because the
// stream was read too slowly.
func (r *Reader) Dropped() uint64 { return r.dropped }

func (r *Reader) nextBatch() error {
	if !r.started {
		if err := r.fill(len(Magic)); err != nil {
			return err
		}
		if string(r.batch) != Magic {
			return fmt.Errorf("receipt: the stream starts with %q, not %q", r.batch, Magic)
		}
		r.started = true
	}
	if err := r.fill(4); err != nil {
		return err
	}
	size := binary.LittleEndian.Uint32(r.batch)
	if size > maxBatch {
		return fmt.Errorf("receipt: a batch of %d bytes is over the limit of %d", size, maxBatch)
	}
	if err := r.fill(int(size)); err != nil {
		return err
	}
	r.rest = varint.NewCursor(r.batch)
	r.dropped += r.rest.Uint()
	for range r.rest.Count() {
		id := r.rest.Uint()
		r.names[id] = Name{r.rest.Text(), r.rest.Text()}
	}
	return r.rest.Err()
}

func (r *Reader) fill(size int) error {
	r.batch = slices.Grow(r.batch[:0], size)[:size]
	_, err := io.ReadFull(r.in, r.batch)
	return err
}

// Names reads a whole stream, and returns every id that it names.
func Names(stream io.Reader) (map[uint64]Name, error) {
	for r := NewReader(stream); ; {
		if err := r.nextBatch(); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return r.names, nil
		} else if err != nil {
			return nil, err
		}
	}
}
