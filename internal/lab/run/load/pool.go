package load

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/tidemark/tidemark/internal/lab/check/recording"
	"github.com/tidemark/tidemark/internal/netx"
)

// maxDialling bounds the connections being opened to one router, so that a
// stall is not followed by a storm of handshakes that makes another.
const maxDialling = 16

var errQueued = errors.New("timed out waiting for a connection")

// job is one query on its way.
type job struct {
	body      []byte
	due, sent recording.Micros
	probe     bool
}

// pool is the connections to one router. Each carries one query at a time, as
// real clients' do, so a slow answer holds up no other.
type pool struct {
	Router
	driver  *Driver
	address string
	request []byte // Up to the value of Content-Length.
	record  []byte // The start of each line in the history.
	limit   int

	skipped  atomic.Int32
	open     atomic.Int32 // Queries, less probes.
	probes   atomic.Int32 // Those open.
	failing  atomic.Bool
	answered atomic.Int64 // When it last did.

	mu             sync.Mutex
	idle           []*conn
	queue          []job
	size, dialling int
	readers        sync.WaitGroup
}

type conn struct {
	net.Conn
	job job // Guarded by the pool's lock; it has no body while the connection is idle.
}

func newPool(d *Driver, r Router) (*pool, error) {
	u, err := url.Parse(r.URL)
	if err != nil || u.Port() == "" {
		return nil, fmt.Errorf("router URL %q is not like http://host:port", r.URL)
	}
	path := "/v1/query"
	if d.Route {
		path = "/v1/route"
	}
	return &pool{
		Router: r, driver: d, address: u.Host, record: recordStart(r.Name, d.Route), limit: min(1024, max(16, 8000/len(d.Routers))),
		request: fmt.Appendf(nil, "POST %s HTTP/1.1\r\nHost: %s\r\nContent-Type: application/json\r\nContent-Length: ", path, u.Host),
	}, nil
}

func (p *pool) healthy() bool { return p.skipped.Load() == 0 && !p.failing.Load() }

func (p *pool) warm(ctx context.Context) error {
	for range min(64, p.limit/8) {
		p.mu.Lock()
		p.size++
		p.dialling++
		p.mu.Unlock()
		if err := p.dial(ctx); err != nil {
			return fmt.Errorf("%s: %w", p.Name, err)
		}
	}
	return nil
}

func (p *pool) send(j job) {
	p.mu.Lock()
	if n := len(p.idle); n > 0 {
		c := p.idle[n-1]
		p.idle = p.idle[:n-1]
		p.begin(c, j)
		return
	}
	p.queue = append(p.queue, j)
	p.grow()
	p.mu.Unlock()
}

// grow opens another connection if queries are waiting for one. The lock is held.
func (p *pool) grow() {
	if len(p.queue) > p.dialling && p.dialling < maxDialling && p.size < p.limit {
		p.size++
		p.dialling++
		p.readers.Go(func() { _ = p.dial(context.Background()) }) // The error goes to a waiting query.
	}
}

func (p *pool) dial(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, p.driver.Timeout)
	defer cancel()
	raw, err := p.driver.Network.Dial(ctx, netx.Routers, p.address)
	p.mu.Lock()
	p.dialling--
	if err != nil {
		waiting := p.queue
		p.queue, p.size = nil, p.size-1
		p.mu.Unlock()
		for _, j := range waiting {
			j.sent = j.due
			p.finish(j, p.driver.now(), 0, nil, err)
		}
		return err
	}
	c := &conn{Conn: raw}
	p.grow()
	p.readers.Go(func() { p.read(c) })
	p.release(c)
	return nil
}

// release gives c the next waiting query, or makes it idle. It takes over the lock.
func (p *pool) release(c *conn) {
	for c.job = (job{}); len(p.queue) > 0; {
		j, now := p.queue[0], p.driver.now()
		if p.queue = p.queue[1:]; (now - j.due).Duration() < p.driver.Timeout {
			p.begin(c, j)
			return
		}
		j.sent = now
		p.finish(j, now, 0, nil, errQueued)
	}
	p.idle = append(p.idle, c)
	p.mu.Unlock()
}

var requests = sync.Pool{New: func() any { return new([]byte) }}

// begin writes the query on the caller's goroutine, since handing it to another
// would cost a wake-up inside the time measured. It takes over the lock.
func (p *pool) begin(c *conn, j job) {
	j.sent = p.driver.now()
	c.job = j
	_ = c.SetDeadline(p.driver.zero.Add(j.sent.Duration() + p.driver.Timeout)) // It fails only if closed, which the reader sees.
	p.mu.Unlock()
	buf := requests.Get().(*[]byte)
	*buf = append(append(strconv.AppendInt(append((*buf)[:0], p.request...), int64(len(j.body)), 10), "\r\n\r\n"...), j.body...)
	if _, err := c.Write(*buf); err != nil {
		_ = c.Close()
	}
	requests.Put(buf)
}

// read is always waiting on c, so it also notices when an idle connection ends.
func (p *pool) read(c *conn) {
	in := bufio.NewReader(c)
	for reply := new(fasthttp.Response); ; {
		err := reply.Read(in)
		p.mu.Lock()
		j := c.job
		var done recording.Micros
		if j.body != nil {
			done = p.driver.now()
		}
		over := err != nil || j.body == nil || reply.ConnectionClose()
		if over {
			p.idle, p.size = slices.DeleteFunc(p.idle, func(other *conn) bool { return other == c }), p.size-1
			p.grow()
			p.mu.Unlock()
			_ = c.Close()
		} else {
			_ = c.SetDeadline(time.Time{})
			p.release(c)
		}
		if j.body != nil {
			p.finish(j, done, reply.StatusCode(), reply.Body(), err)
		}
		if over {
			return
		}
	}
}

func (p *pool) finish(j job, done recording.Micros, status int, body []byte, err error) {
	if err != nil || status == http.StatusOK {
		p.failing.Store(err != nil)
	}
	if status == http.StatusOK && err == nil {
		p.answered.Store(int64(done))
	}
	p.driver.spool.add(p.record, j, done, status, body, err)
	if j.probe {
		p.probes.Add(-1)
	} else {
		p.open.Add(-1)
		p.driver.open.Done()
	}
}

// shut closes each connection as it falls idle.
func (p *pool) shut() {
	for ; ; time.Sleep(time.Millisecond) {
		p.mu.Lock()
		idle, size := slices.Clone(p.idle), p.size
		p.mu.Unlock()
		if size == 0 {
			break
		}
		for _, c := range idle {
			_ = c.Close()
		}
	}
	p.readers.Wait()
}
