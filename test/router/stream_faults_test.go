package router_test

import (
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/dataserver"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/testkit"
)

// firewall relays to a server. It can forget the connections that it has, and then drops their bytes and tells neither end.
type firewall struct{ era atomic.Int64 }

func (f *firewall) serve(listener net.Listener, server string) {
	for {
		outer, err := listener.Accept()
		if err != nil {
			return
		}
		inner, err := net.Dial("tcp", server)
		if err != nil {
			_ = outer.Close()
			continue
		}
		era := f.era.Load()
		relay := func(from, to net.Conn) {
			defer to.Close()
			for buffer := make([]byte, 64<<10); ; {
				n, err := from.Read(buffer)
				if f.era.Load() == era {
					_, _ = to.Write(buffer[:n]) // The other relay finds that it has closed.
				}
				if err != nil {
					return
				}
			}
		}
		go relay(outer, inner)
		go relay(inner, outer)
	}
}

func TestAStreamGoesOnWhenTheConnectionsToItsOnlyServerFallSilent(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Stores: 1, Routers: 1})
	const count, size = 100, 2 << 20 // That is more than a stream runs ahead, and each result is parked.
	server, wall := declare(t, c, "a", paddedRows("a", each(size))), new(firewall)
	front := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer front.Close()
	go wall.serve(front, server.address)
	commit(t, c, client.Op{Op: client.OpServer, Server: "a", State: client.Up, Address: front.Addr().String()})
	add(t, c, segments("s", count, "a"))

	seen, forget := rowCount{}, sync.OnceFunc(func() { wall.era.Add(1) })
	answer, err := c.Router(0).Stream(t.Context(), streamedQuery, func(result io.Reader) error {
		forget()
		return seen.read(result, each(size))
	})
	result{answer, err}.counts(t, count)
	seen.wantEachOnce(t, count)
}

// needy answers every request, and notes all that each names.
type needy struct {
	mu    sync.Mutex
	named [][]uint64
}

func (e *needy) Start(_ time.Time, call *dataserver.Call) {
	e.mu.Lock()
	e.named = append(e.named, slices.Concat(call.IDs, call.Needs))
	e.mu.Unlock()
	call.Result.SetSums(dataserver.Sums{Segments: uint64(len(call.IDs))})
	call.Finish(nil)
}

func (*needy) Stop(time.Time, *dataserver.Call) {}
func (*needy) Turn(time.Time) time.Time         { return time.Time{} }

func TestAStreamsPieceNamesTheRestOfItsStrictPartition(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Stores: 1, Routers: 1})
	engine := new(needy)
	declareEngine(t, c, "a", engine)
	ops := []client.Op{span(table, 0, 100, "a"), span(table, 100, 200, "a"), span(table, 200, 300, "a")}
	for i := range ops {
		ops[i].Partition = new(int32(0))
	}
	commit(t, c, append(ops, setTable(table, map[string]string{"policy": "strict_groups"}))...)
	q := streamedQuery
	q.Start, q.End = new(int64(0)), new(int64(200))
	answer, err := c.Router(0).Stream(t.Context(), q, func(io.Reader) error { return nil })
	engine.mu.Lock()
	defer engine.mu.Unlock()
	if err != nil || answer.Segments != 2 || len(engine.named) != 1 || len(engine.named[0]) != 3 {
		t.Errorf("the requests named %v, and gave %+v, %v; want one with two ids and one need", engine.named, answer, err)
	}
}
