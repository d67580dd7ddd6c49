// Package echo measures the least cost: what a query's messages cost on some
// machines when nothing plans, counts or checks. A query here is only the list
// of servers to reach, and each of them gets 64 bytes and sends as many back, or other [Sizes].
package echo

import (
	"bufio"
	"context"
	"encoding/binary"
	"iter"
	"net"
	"slices"
	"sync"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/workload/gen"
	"github.com/tidemark/tidemark/internal/lab/workload/mix"
	"github.com/tidemark/tidemark/internal/lab/workload/trace"
)

const (
	messageSize, mostSize = 64, 64 << 10
	// sample is how many of the fleet's queries the echoes go round.
	sample = 20_000
)

// Queries yields echoes that reach the same servers, by number, as the fleet's
// own queries would. The numbers travel in place of partitions.
func Queries(fleet *gen.Fleet, seed uint64) iter.Seq2[trace.Query, error] {
	number := map[string]int32{}
	for i, name := range fleet.Servers() {
		number[name] = int32(i)
	}
	var queries []client.Query
	for _, servers := range mix.Covers(fleet.Segments(), fleet.Queries(seed, 1)) {
		q := client.Query{Table: "echo"}
		for _, name := range servers {
			q.Partitions = append(q.Partitions, number[name])
		}
		if queries = append(queries, q); len(queries) == sample {
			break
		}
	}
	return func(yield func(trace.Query, error) bool) {
		for q := range slices.Values(queries) {
			if !yield(trace.Query{Query: q}, nil) {
				return
			}
		}
	}
}

// Serve replies to each message of a router, until ctx ends.
func Serve(ctx context.Context, l net.Listener) error {
	var conns sync.WaitGroup
	defer conns.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = l.Close() })
	for {
		conn, err := l.Accept()
		if ctx.Err() != nil {
			return nil
		} else if err != nil {
			return err
		}
		conns.Go(func() {
			defer conn.Close()
			defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
			reply(conn)
		})
	}
}

var zeros [mostSize]byte

func bounded(size int) int { return min(max(size, messageSize), mostSize) }

// reply answers messages until conn fails. Each starts with its own size and its reply's, as little-endian uint32s.
func reply(conn net.Conn) {
	in, out := bufio.NewReader(conn), bufio.NewWriter(conn)
	for in.Buffered() > 0 || out.Flush() == nil {
		head, err := in.Peek(8)
		if err != nil {
			return
		}
		size, back := binary.LittleEndian.Uint32(head), binary.LittleEndian.Uint32(head[4:])
		if _, err := in.Discard(bounded(int(size))); err != nil {
			return
		}
		_, _ = out.Write(zeros[:bounded(int(back))]) // A failure shows in the flush.
	}
}
