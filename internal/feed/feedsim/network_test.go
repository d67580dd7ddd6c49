package feedsim

import (
	"errors"
	"time"

	"github.com/tidemark/tidemark/internal/feed/bootclock"
	"github.com/tidemark/tidemark/internal/protocol/feedwire"
	"github.com/tidemark/tidemark/internal/store/feedserver/hub"
)

// path is the network between a follower and a member.
type path struct {
	cuts int // each drops everything silently; open connections carry on after the last
	// These stop one direction only.
	upCuts, downCuts int
	delay            time.Duration // on top of the usual millisecond
	conn             *conn
}

// conn is a session. Like TCP it delivers in order or not at all.
type conn struct {
	w        *world
	node     *node
	member   *member
	path     *path
	session  *hub.Session
	up, down pipe
	woken    bool
}

type pipe struct {
	to    *process
	life  int
	queue []packet
}

type packet struct {
	due     bootclock.Instant
	deliver func()
}

var errBroken = errors.New("connection broken")

func (c *conn) carry(p *pipe, deliver func()) {
	delay := c.path.delay + c.w.upTo(2*ms)
	p.queue = append(p.queue, packet{c.w.now.Add(delay), deliver})
	c.w.after(delay, func() { c.flush(p) })
}

func (c *conn) flush(p *pipe) {
	oneWay := c.path.upCuts
	if p == &c.down {
		oneWay = c.path.downCuts
	}
	for len(p.queue) > 0 && p.queue[0].due <= c.w.now && c.path.cuts+oneWay == 0 {
		deliver := p.queue[0].deliver
		p.queue = p.queue[1:]
		p.to.do(p.life, deliver)
	}
}

// dial keeps trying to open a session, at the pace of the real follower.
func (n *node) dial(i int) {
	w, m, path, life := n.w, n.w.members[i], &n.paths[i], n.life
	wait := min(path.delay+w.upTo(3*ms), 2*second)
	if !path.open() || m.paused {
		wait = 2 * second
	}
	healthy := wait < 2*second
	w.after(wait, func() {
		n.do(life, func() {
			if !healthy || !path.open() || !m.running() {
				n.lose(i)
				return
			}
			c := &conn{w: w, node: n, member: m, path: path, up: pipe{to: &m.process, life: m.life}, down: pipe{to: &n.process, life: life}}
			c.session = m.hub.Join(w.now, feedwire.Hello{Name: n.name, URL: n.name, Tables: n.tables}, hub.Conn{Wake: c.wake, Close: c.closeDown})
			path.conn = c
			n.machine.Connected(n.clock(), i, m.name)
		})
	})
}

// lose tells the follower that a session or an attempt has ended.
func (n *node) lose(i int) {
	life := n.life
	n.machine.Disconnected(n.clock(), i, errBroken)
	n.w.after(50*ms+n.w.upTo(350*ms), func() { n.do(life, func() { n.dial(i) }) })
}

// closeUp closes the follower's end.
func (c *conn) closeUp() {
	c.path.conn = nil
	c.carry(&c.up, func() { c.member.hub.Leave(c.session) })
}

// closeDown closes the member's end.
func (c *conn) closeDown() {
	c.carry(&c.down, func() {
		if c.path.conn == c {
			c.closeUp()
			c.node.lose(c.member.index)
		}
	})
}

func (c *conn) wake() {
	if c.woken {
		return
	}
	c.woken = true
	c.w.after(0, func() {
		c.member.do(c.up.life, func() {
			c.woken = false
			for {
				msg := c.member.hub.Next(c.session)
				if msg == nil {
					return
				}
				c.member.sieve.Sift(msg, c.node.tables)
				c.carry(&c.down, func() {
					if c.path.conn == c {
						c.node.receive(c.member.index, msg)
					}
				})
			}
		})
	})
}

func (p *path) open() bool { return p.cuts+p.upCuts+p.downCuts == 0 }

func (p *path) cut() (heal func()) { return p.cutBy(&p.cuts) }

// cutBy raises one of the path's counts of cuts.
func (p *path) cutBy(cuts *int) (heal func()) {
	*cuts++
	return func() {
		*cuts--
		if c := p.conn; c != nil {
			c.flush(&c.up)
			c.flush(&c.down)
		}
	}
}

// slow delays packets. Those still in flight when it ends arrive at once, so that
// the path is as good as the checks then take it to be.
func (p *path) slow(by time.Duration) (end func()) {
	p.delay = by
	return func() {
		p.delay = 0
		if c := p.conn; c != nil {
			for _, pipe := range []*pipe{&c.up, &c.down} {
				for i := range pipe.queue {
					pipe.queue[i].due = 0
				}
				c.flush(pipe)
			}
		}
	}
}
