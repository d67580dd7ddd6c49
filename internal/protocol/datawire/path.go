package datawire

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/netx"
	"github.com/tidemark/tidemark/internal/query/loop"
)

// path is a Pool's connection to one server, from the start of the dial.
type path struct {
	pool   *Pool
	peer   Peer
	conn   *loop.Conn // nil while dialling
	early  []byte     // frames made meanwhile
	frames Splitter
	// redialling is set while another connection is being opened to replace it.
	redialling bool
	ended      bool
	// fetches has the connections for parked results, once there has been one.
	fetches *http.Transport

	// Tags count up, so waiting[i] has the tag first+i. Those before head have
	// been answered, and waiting[head], if there is one, has not.
	waiting []waiter
	first   uint32
	head    int
	// heard is when the server last replied, or last began to owe a reply.
	heard time.Time
	room  [2]waiter // where waiting starts out, to spare a cache miss
}

type waiter struct {
	to    Receiver // nil once answered or cancelled
	token uint64
	sent  time.Duration // by Pool.clock
	asked uint32
	owed  bool // the server has yet to end it
	kept  bool // the connection was open already
}

func (c *path) send(request *Request, w waiter) (tag uint32) {
	if len(c.waiting) == 0 {
		c.heard = c.pool.loop.Now()
	}
	tag = c.first + uint32(len(c.waiting))
	w.sent, w.kept = c.pool.clock(), c.conn != nil
	c.waiting = append(c.waiting, w)
	c.put(request.Append(c.output(request.Size()), tag))
	return tag
}

func (c *path) cancel(tag uint32) {
	if w := c.waiter(tag); w != nil && w.to != nil {
		w.to = nil
		c.withdraw(tag)
	}
}

// withdraw has the server stop a request, or drop its parked result.
func (c *path) withdraw(tag uint32) {
	if !c.ended {
		c.put(AppendCancel(c.output(headerSize), tag))
	}
}

func (c *path) output(room int) []byte {
	if c.conn == nil {
		return c.early
	}
	return c.conn.Output(room)
}

func (c *path) put(output []byte) {
	if c.conn == nil {
		c.early = output
		return
	}
	c.conn.Send(output)
}

// waiter returns nil unless the server still owes the end of this request.
func (c *path) waiter(tag uint32) *waiter {
	if i := tag - c.first; i < uint32(len(c.waiting)) && c.waiting[i].owed {
		return &c.waiting[i]
	}
	return nil
}

// abandoned reports whether the connection is not worth another request: its oldest
// has been given up, and the server has long been silent or is far behind.
func (c *path) abandoned(now time.Time) bool {
	if len(c.waiting) == 0 || c.conn == nil || c.waiting[c.head].to != nil {
		return false
	}
	return c.silent(now) || len(c.waiting) >= mostWaiting || c.conn.Backlog() > mostUnsent
}

func (c *path) connected(socket *netx.Detached) {
	c.conn, c.heard = c.pool.loop.Add(socket, c), c.pool.loop.Now()
	c.conn.Asks = true
	c.conn.Send(c.early)
	c.early = nil
	c.conn.Start()
}

// Received implements loop.Handler.
func (c *path) Received(data []byte) {
	c.heard = c.pool.loop.Now()
	if err := c.frames.Feed(data, c.deliver); err != nil {
		c.conn.Abort(err)
	}
}

func (c *path) deliver(kind Kind, tag uint32, body []byte) error {
	reply := &c.pool.reply
	if err := reply.Decode(kind, body); err != nil {
		return err
	}
	owed := c.waiter(tag)
	reply.Took = 0
	if owed != nil && owed.kept && kind.Final() {
		reply.Took = c.pool.clock() - owed.sent
	}
	c.pool.heard(c.peer.Slot, reply)
	if kind == Beat {
		return nil
	}
	if owed == nil {
		return fmt.Errorf("%w: no request has tag %d", ErrFrame, tag)
	}
	w := *owed
	if kind.Final() {
		*owed = waiter{}
		c.dropAnswered()
	}

	switch asked, lacks := uint64(w.asked), uint64(len(reply.Missing)); {
	case w.to == nil:
	case reply.Kind == Result && (lacks > asked || reply.Segments != asked-lacks):
		if reply.Key != 0 {
			c.withdraw(tag)
		}
		w.to.Failed(w.token, fmt.Errorf("asked for %d segments, but the reply covers %d and lacks %d", asked, reply.Segments, lacks))
	default:
		if reply.Key != 0 {
			reply.Parked = c.parked(tag, reply.Key)
		}
		w.to.Replied(w.token, reply)
	}
	return nil
}

func (c *path) dropAnswered() {
	for c.head < len(c.waiting) && !c.waiting[c.head].owed {
		c.head++
	}
	if 2*c.head >= len(c.waiting) {
		c.waiting = slices.Delete(c.waiting, 0, c.head)
		c.first += uint32(c.head)
		c.head = 0
	}
}

// Ended implements loop.Handler.
func (c *path) Ended(err error) {
	c.ended = true
	c.pool.forget(c)
	if c.fetches != nil { // They are likely to be as dead. Under TLS a close can block.
		go c.fetches.CloseIdleConnections()
	}
	waiting := c.waiting
	c.waiting = nil
	broke := fmt.Errorf("%w: %w", ErrBroke, err)
	for _, w := range waiting {
		switch {
		case w.to == nil:
		case w.kept && !errors.Is(err, ErrFrame):
			w.to.Failed(w.token, broke)
		default:
			w.to.Failed(w.token, err)
		}
	}
}
