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
	// LongestStay is how long the store may keep a server that asks to leave, while it has a last online replica.
	LongestStay = 5 * time.Second

	// Soon is the longest that [Conn.SendSoon] keeps a message back.
	Soon = 200 * time.Millisecond

	// A message is split to keep frames small. With names of the longest
	// allowed length, one frame still stays well under maxFrame.
	frameIDs      = 1 << 15
	frameSegments = 1 << 10
	maxFrame      = 16 << 20

	// smallWrite fits any socket's buffer, and a link can afford to keep so much room.
	smallWrite = 2 << 10
)

// Conn is one link between a server and a member.
type Conn struct {
	rw     io.ReadWriteCloser
	in     *bufio.Reader
	header [4]byte // Of the frame that is being read.
	opened bootclock.Instant

	mu      sync.Mutex
	out     []byte
	writing bool // A goroutine is emptying out.
	closed  bool
	soon    *time.Timer // Sends what [Conn.SendSoon] has queued.
	due     bool        // It is set.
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
	c.queue(m)
	c.flush()
}

// SendLater queues m to go out in front of the next message that is sent, which saves a write and the far end's wake-up.
// A member answers each beat, so on its end that is within [BeatEvery].
func (c *Conn) SendLater(m Message) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.queue(m)
}

// SendSoon is [Conn.SendLater] for a message that something waits for. It goes out within [Soon].
func (c *Conn) SendSoon(m Message) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.queue(m)
	if c.due {
		return
	}
	c.due = true
	if c.soon == nil {
		c.soon = time.AfterFunc(Soon, c.sendDue)
	} else {
		c.soon.Reset(Soon)
	}
}

func (c *Conn) sendDue() {
	c.mu.Lock()
	c.due = false
	idle := !c.writing
	c.writing = true
	c.mu.Unlock()
	if idle {
		c.write()
	}
}

// Reply is [Conn.Send] for the goroutine that receives. It makes the write itself, since to start another
// goroutine costs more than that. So it may block until the link is closed, and only a member's end may use it.
func (c *Conn) Reply(m Message) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.queue(m)
	if !c.writing && len(c.out) <= smallWrite {
		c.writing = true
		c.writeOut()
		c.writing = false
	}
	c.flush()
}

// queue is called with the lock held, as are flush and writeOut.
func (c *Conn) queue(m Message) {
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
}

func (c *Conn) flush() {
	if !c.writing && len(c.out) > 0 {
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
	c.mu.Lock()
	defer c.mu.Unlock()
	for len(c.out) > 0 {
		c.writeOut()
	}
	c.writing = false
}

// writeOut writes what is queued. It lets go of the lock meanwhile.
func (c *Conn) writeOut() {
	out := c.out
	c.out = nil
	c.mu.Unlock()
	if _, err := c.rw.Write(out); err != nil {
		c.Close()
	}
	c.mu.Lock()
	if c.out == nil && cap(out) <= smallWrite {
		c.out = out[:0]
	}
}

// Receive waits for the next message. Only one goroutine may call it.
func (c *Conn) Receive() (Message, error) {
	if _, err := io.ReadFull(c.in, c.header[:]); err != nil {
		return Message{}, err
	}
	size := binary.LittleEndian.Uint32(c.header[:])
	if size > maxFrame {
		return Message{}, fmt.Errorf("holdings: a frame of %d bytes is over the limit of %d", size, maxFrame)
	}
	body := make([]byte, size)
	if _, err := io.ReadFull(c.in, body); err != nil {
		return Message{}, err
	}
	return decode(body)
}

// HasNext reports whether [Conn.Receive] would return without waiting. It is for the goroutine that receives.
func (c *Conn) HasNext() bool {
	rest := c.in.Buffered() - len(c.header)
	if rest < 0 {
		return false
	}
	header, _ := c.in.Peek(len(c.header))
	return int64(binary.LittleEndian.Uint32(header)) <= int64(rest)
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
