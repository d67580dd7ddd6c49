package datawire

import (
	"context"
	"errors"
	"time"

	"github.com/tidemark/tidemark/internal/query/loop"
)

const (
	// DialTimeout bounds the opening of a connection, handshakes included.
	DialTimeout = 5 * time.Second
	// SilenceLimit is how long a connection may be silent while it owes
	// a reply. After a partition TCP's own retries can be
	// minutes apart, so a new connection recovers sooner than the old one.
	SilenceLimit = 3 * time.Second
	// mostWaiting bounds the requests kept behind one that has been given up, and
	// mostUnsent the bytes that wait for a server which has stopped reading.
	mostWaiting, mostUnsent = 1 << 16, 16 << 20
)

// ErrSilent reports a connection given up under SilenceLimit.
var ErrSilent = errors.New("the server has stopped replying")

// ErrBroke reports the end of a connection that was open before the request was made. A new one may work.
var ErrBroke = errors.New("the connection broke")

// Peer names a server and where it should be.
type Peer struct {
	// Slot is a small number that is this server's alone. It saves a map lookup.
	Slot          int
	Name, Address string
}

// Receiver learns, on the loop, how each of its requests ends. It must not send
// during these calls.
type Receiver interface {
	// Replied gets each frame about the request, which is valid only during the
	// call. A Result accounts for as many segments as were asked.
	Replied(token uint64, reply *Reply)
	Failed(token uint64, err error)
	// Stalled says that the request's connection has long been silent, and that a new one to
	// its server has opened. The request has not ended.
	Stalled(token uint64)
}

// Sent names a request, so that it can be cancelled. The zero value names none.
type Sent struct {
	path *path
	tag  uint32
}

// Cancel has the server stop work on the request. Its Receiver hears no more of
// it. It does nothing to a request that has ended.
func (s Sent) Cancel() {
	if s.path != nil {
		s.path.cancel(s.tag)
	}
}

// Hurry has the request written at the end of this turn, ahead of those that are queued.
func (s Sent) Hurry() {
	if s.path != nil && s.path.conn != nil {
		s.path.conn.Hurry()
	}
}

// Pool is a router's end of the data path: one connection to each server, on
// one loop. Only the loop's goroutine may use it.
type Pool struct {
	ctx    context.Context
	loop   *loop.Loop
	dialer *Dialer
	heard  func(slot int, reply *Reply)
	began  time.Time

	paths  map[Peer]*path
	recent []*path      // by slot: the last one used
	places []loop.Place // by slot: where its last request joined the queue
	reply  Reply

	dialling int
	replaced []*path   // silent connections, which some request may still want
	lookAt   time.Time // zero while no request is wanted
}

// NewPool returns a Pool whose dials end with ctx, and its connections with the loop.
// It calls heard with every frame, before any Receiver gets it.
func NewPool(ctx context.Context, l *loop.Loop, dialer *Dialer, heard func(slot int, reply *Reply)) *Pool {
	return &Pool{ctx: ctx, loop: l, dialer: dialer, heard: heard, began: time.Now(), paths: map[Peer]*path{}}
}

// Send queues a request. Unless it is cancelled, or the server stays silent for
// ever, it ends in one call of Failed or in one of Replied with a final frame.
func (p *Pool) Send(peer Peer, request *Request, to Receiver, token uint64) Sent {
	c := p.path(peer)
	if c.abandoned(p.loop.Now()) {
		// Its end calls Receivers, and the caller may be one, in the middle of this request.
		old := c
		p.forget(old)
		p.loop.Post(func() { old.conn.Abort(ErrSilent) })
		c = p.path(peer)
	}
	p.lookSoon()
	tag := c.send(request, waiter{to: to, token: token, asked: uint32(len(request.IDs)), owed: true})
	if c.conn != nil {
		p.places[peer.Slot] = c.conn.Place()
	}
	return Sent{c, tag}
}

// clock is the loop's time, in a third of the room.
func (p *Pool) clock() time.Duration { return p.loop.Now().Sub(p.began) }

// SharedCost is the price of a request that shares a write, where others cost 1.
// It shares the system calls and the wake-up, which are most of a request's cost.
// Once the write has left, the choice between replicas is again by chance.
const SharedCost = 0.1

// Shares reports whether a request to the server in this slot would leave in a
// write that is already queued.
func (p *Pool) Shares(slot int) bool { return slot < len(p.places) && p.loop.Waits(p.places[slot]) }

// Open starts to connect ahead of need, and reports whether it had to.
func (p *Pool) Open(peer Peer) bool {
	before := len(p.paths)
	p.path(peer)
	return len(p.paths) > before
}

// Dialling counts the connections that are being opened.
func (p *Pool) Dialling() int { return p.dialling }

func (p *Pool) path(peer Peer) *path {
	if grow := peer.Slot + 1 - len(p.recent); grow > 0 {
		p.recent = append(p.recent, make([]*path, grow)...)
		p.places = append(p.places, make([]loop.Place, grow)...)
	}
	if c := p.recent[peer.Slot]; c != nil && c.peer == peer {
		return c
	}
	// Queries on two versions can disagree about an address, so both stay open.
	c := p.paths[peer]
	if c == nil {
		c = p.newPath(peer)
		p.dialling++
		go p.connect(c)
	}
	p.recent[peer.Slot] = c
	return c
}

func (p *Pool) newPath(peer Peer) *path {
	c := &path{pool: p, peer: peer}
	c.waiting, p.paths[peer] = c.room[:0], c
	return c
}

func (p *Pool) forget(c *path) {
	if p.paths[c.peer] == c {
		delete(p.paths, c.peer)
	}
	if p.recent[c.peer.Slot] == c {
		p.recent[c.peer.Slot] = nil
	}
}

func (p *Pool) connect(c *path) {
	socket, err := p.dialer.open(p.ctx, c.peer)
	posted := p.loop.Post(func() {
		p.dialling--
		if err != nil {
			c.Ended(err)
		} else {
			c.connected(socket)
		}
	})
	if !posted && err == nil {
		socket.Close()
	}
}
