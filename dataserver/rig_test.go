package dataserver_test

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"net"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/dataserver"
	"github.com/tidemark/tidemark/internal/netx"
	"github.com/tidemark/tidemark/internal/protocol/datawire"
	"github.com/tidemark/tidemark/internal/testkit"
)

const (
	name, identity = "server-1", "0123456789abcdef0123456789abcdef"
	// patience only ends a test that has already failed.
	patience = 30 * time.Second
)

// storage has ids 1 to 9, each with as many rows as its id.
type storage struct{}

func (storage) IDs() iter.Seq[uint64]                            { return slices.Values([]uint64{1, 2, 3, 4, 5, 6, 7, 8, 9}) }
func (storage) Load(context.Context, []client.SegmentInfo) error { return nil }
func (storage) Unload([]uint64) error                            { return nil }

func (storage) Lookup(id uint64) (client.SegmentInfo, bool) {
	return client.SegmentInfo{ID: id, Table: "t", Name: fmt.Sprint("s", id), Rows: int64(id)}, id >= 1 && id <= 9
}

// rig is a running server. Its store never answers, which the data path does not need.
type rig struct {
	*testing.T
	server  *dataserver.Server
	network *netx.Network
	// stop ends Run's context, and waits for Run.
	stop func() error
}

// plainAndTLS runs a test without TLS, and with.
func plainAndTLS(t *testing.T, test func(t *testing.T, cfg dataserver.Config)) {
	t.Run("plain", func(t *testing.T) { test(t, dataserver.Config{}) })
	t.Run("tls", func(t *testing.T) { test(t, dataserver.Config{TLSDir: filepath.Join(trialCerts(t), "node")}) })
}

func trialCerts(t *testing.T) string {
	dir := t.TempDir()
	testkit.Check(netx.WriteTrialCerts(dir, nil, time.Hour))
	return dir
}

func start(t *testing.T, cfg dataserver.Config, query dataserver.QueryFunc) *rig {
	r := &rig{T: t, network: testkit.Must(netx.New(t.Context(), netx.Config{TLSDir: cfg.TLSDir}))}
	store := testkit.Must(r.network.Listen("127.0.0.1:0"))
	t.Cleanup(func() { _ = store.Close() })
	cfg.Name, cfg.Identity, cfg.Stores = name, identity, []string{r.network.URL(store.Addr().String())}
	cfg.Dir, cfg.Storage, cfg.Query = t.TempDir(), cmp.Or[client.Storage](cfg.Storage, storage{}), query
	cfg.Logger = cmp.Or(cfg.Logger, slog.New(slog.DiscardHandler))
	r.server = testkit.Must(dataserver.New(cfg))

	ctx, cancel := context.WithCancel(context.Background())
	ended := make(chan error)
	go func() { ended <- r.server.Run(ctx) }()
	r.stop = sync.OnceValue(func() error {
		cancel()
		return <-ended
	})
	t.Cleanup(func() {
		if err := r.stop(); err != nil {
			t.Error(err)
		}
	})
	return r
}

// router is one connection, as a router would use it.
type router struct {
	*testing.T
	conn   net.Conn
	frames datawire.Splitter
	inbox  []frame
}

type frame struct {
	datawire.Reply
	tag uint32
}

func (r *rig) connect() *router {
	conn := testkit.Must(r.network.Dial(r.Context(), netx.Servers, r.server.Address()))
	r.Cleanup(func() { _ = conn.Close() })
	testkit.Check(datawire.Upgrade(r.Context(), conn, name, identity))
	testkit.Check(conn.SetDeadline(time.Now().Add(patience)))
	return &router{T: r.T, conn: conn}
}

func request(payload string, ids ...uint64) *datawire.Request {
	return &datawire.Request{Query: &datawire.Query{Table: []byte("t"), Payload: []byte(payload)}, Timeout: time.Hour, IDs: ids}
}

// bePatient starts the time limit again. It is for one step: a test that sends 300 MiB takes longer in all on a slow machine.
func (c *router) bePatient() { testkit.Check(c.conn.SetDeadline(time.Now().Add(patience))) }

func (c *router) send(tag uint32, r *datawire.Request) {
	c.bePatient()
	testkit.Must(c.conn.Write(r.Append(nil, tag)))
}

func (c *router) cancel(tag uint32) { testkit.Must(c.conn.Write(datawire.AppendCancel(nil, tag))) }

// read returns the next frame, or the error that ended the connection.
func (c *router) read() (frame, error) {
	for buffer := make([]byte, 32<<10); len(c.inbox) == 0; {
		n, err := c.conn.Read(buffer)
		testkit.Check(c.frames.Feed(buffer[:n], func(kind datawire.Kind, tag uint32, body []byte) error {
			c.inbox = append(c.inbox, frame{tag: tag})
			return c.inbox[len(c.inbox)-1].Decode(kind, bytes.Clone(body))
		}))
		if err != nil && len(c.inbox) == 0 {
			return frame{}, err
		}
	}
	next := c.inbox[0]
	c.inbox = c.inbox[1:]
	return next, nil
}

// next returns the next frame that is not a beat.
func (c *router) next() frame {
	c.bePatient()
	for {
		if f := testkit.Must(c.read()); f.Kind != datawire.Beat {
			return f
		}
	}
}

func (c *router) expect(tag uint32, kind datawire.Kind) frame {
	c.Helper()
	f := c.next()
	if f.tag != tag || f.Kind != kind {
		c.Fatalf("got kind %d for tag %d (%.100q), want kind %d for tag %d", f.Kind, f.tag, f.Body, kind, tag)
	}
	return f
}

func (c *router) expectEnd() {
	c.Helper()
	for {
		f, err := c.read()
		if timeout, ok := errors.AsType[net.Error](err); ok && timeout.Timeout() || err == nil && f.Kind != datawire.Beat {
			c.Fatalf("got kind %d and error %v, want the connection's end", f.Kind, err)
		}
		if err != nil {
			return
		}
	}
}

// gate is an engine whose requests run until they are let go or no longer wanted.
type gate struct {
	entered chan string // each request's payload
	release chan struct{}
	ended   chan error // of each context that ended first
}

func newGate() *gate {
	return &gate{make(chan string, 100), make(chan struct{}), make(chan error, 100)}
}

func (g *gate) query(ctx context.Context, result *dataserver.Result, r *dataserver.Request) error {
	g.entered <- string(r.Payload)
	select {
	case <-g.release:
		return write(result, r.Payload)
	case <-ctx.Done():
		g.ended <- ctx.Err()
		return ctx.Err()
	}
}

func receive[T any](t *testing.T, from <-chan T) T {
	t.Helper()
	select {
	case v := <-from:
		return v
	case <-time.After(patience):
		t.Fatal("the engine was not reached")
		panic("unreachable")
	}
}

func write(result *dataserver.Result, body []byte) error {
	_, err := result.Write(body)
	return err
}
