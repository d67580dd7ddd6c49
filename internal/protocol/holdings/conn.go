package holdings

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/feed/bootclock"
)

const (
	// BeatEvery is how often a server beats on each of its links.
	BeatEvery = time.Second
	// Silence is how long either end keeps a link on which it hears nothing.
	Silence = 6 * time.Second

	// A message is split to keep frames small. With names of the longest
	// allowed length, one frame still stays well under maxFrame.
	frameIDs      = 1 << 15
	frameSegments = 1 << 10
	maxFrame      = 16 << 20
)

// Conn is one link between a server and a member.
type Conn struct {
	rw     io.ReadWriteCloser
	in     *bufio.Reader
	opened bootclock.Instant

	mu      sync.Mutex
	out     []byte
	writing bool // A goroutine is emptying out.
	closed  bool
}

// NewConn speaks the protocol on an upgraded connection.
func NewConn(rw io.ReadWriteCloser) *Conn {
	return &Conn{rw: rw, in: bufio.NewReaderSize(rw, 2048), opened: bootclock.Now()}
}

// Send queues m, split into as many frames as its IDs and Segments need. It
// never blocks, so callers send under their own lock and the order on the wire
// is the order of their decisions. A far end that stops reading also stops
// being heard, and the link is closed, which bounds the queue.
func (c *Conn) Send(m Message) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		return
	}
	ids, segments, digests := m.IDs, m.Segments, m.DataDigests
	mostIDs := frameIDs
	if m.Bounds != nil { // An id can then take as much room as a segment.
		mostIDs = frameSegments
	}
	for first := true; first || len(ids)+len(segments) > 0; first = false {
		m.IDs, m.Segments = ids[:min(len(ids), mostIDs)], segments[:min(len(segments), frameSegments)]
		ids, segments = ids[len(m.IDs):], segments[len(m.Segments):]
		if len(digests) > 0 {
			m.DataDigests, digests = digests[:len(m.IDs)], digests[len(m.IDs):]
		}
		start := len(c.out)
		c.out = m.append(append(slices.Grow(c.out, m.roughSize()), 0, 0, 0, 0))
		binary.LittleEndian.PutUint32(c.out[start:], uint32(len(c.out)-start-4))
	}
	if !c.writing {
		c.writing = true
		go c.write()
	}
}

// SendIDs sends ids under the given kind, unless there are none. It sorts
// them, which makes them compact on the wire.
func (c *Conn) SendIDs(kind Kind, ids []uint64) {
	if len(ids) > 0 {
		slices.Sort(ids)
		c.Send(Message{Kind: kind, IDs: ids})
	}
}

func (c *Conn) write() {
	for {
		c.mu.Lock()
		out := c.out
		c.out, c.writing = nil, len(out) > 0
		c.mu.Unlock()
		if len(out) == 0 {
			return
		}
		if _, err := c.rw.Write(out); err != nil {
			c.Close()
		}
	}
}

// Receive waits for the next message. Only one goroutine may call it.
func (c *Conn) Receive() (Message, error) {
	var header [4]byte
	if _, err := io.ReadFull(c.in, header[:]); err != nil {
		return Message{}, err
	}
	size := binary.LittleEndian.Uint32(header[:])
	if size > maxFrame {
		return Message{}, fmt.Errorf("holdings: a frame of %d bytes is over the limit of %d", size, maxFrame)
	}
	body := make([]byte, size)
	if _, err := io.ReadFull(c.in, body); err != nil {
		return Message{}, err
	}
	return decode(body)
}

// Close drops whatever is queued and makes Receive fail. It does not block,
// although closing a TLS connection to a silent peer does.
func (c *Conn) Close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.closed {
		c.closed, c.out = true, nil
		go c.rw.Close()
	}
}
