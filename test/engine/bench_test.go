package engine

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/protocol/datawire"
	"github.com/tidemark/tidemark/internal/sidecar/enginetest"
)

// BenchmarkSidecar asks one engine in three ways by turns, one query at a time, with a payload of 256
// bytes and a result of 1 KB: directly, through the sidecar as a router would, and through a router too.
func BenchmarkSidecar(b *testing.B) {
	// The cluster would otherwise set GOMAXPROCS, in place of the sidecar's own default.
	c := clustertest.Start(b, clustertest.Options{Routers: 1, Nodes: map[string]cluster.NodeOptions{"server": {Env: []string{"GOMAXPROCS="}}}})
	address := addSidecar(b, c)
	e := enginetest.StartAt(b, server(0), address)
	clustertest.Settle(b, c)
	var ops []client.Op
	for i := range 10 {
		ops = append(ops, client.Op{Op: client.OpAdd, Segment: client.Segment{Table: "t", Name: fmt.Sprintf("%080d", i), Replicas: []string{server(0)}}})
	}
	version := clustertest.Apply(b, c, ops...)

	payload := strconv.Quote(strings.Repeat("x", 254))
	request := datawire.Request{Query: &datawire.Query{Table: []byte("t"), Payload: []byte(payload)}, Timeout: time.Minute}
	var quoted []string
	for id := range e.Held() {
		n, _ := strconv.ParseUint(id, 10, 64)
		request.IDs = append(request.IDs, n)
		quoted = append(quoted, strconv.Quote(id))
	}
	slices.Sort(request.IDs)

	ways := []struct {
		name  string
		ask   func()
		waits []time.Duration
	}{
		{name: "direct", ask: poster(b, address, "/query", fmt.Sprintf(`{"table":"t","ids":[%s],"payload":%s}`, strings.Join(quoted, ","), payload))},
		{name: "sidecar", ask: asker(b, c.Node("server:0"), c.Identity(), &request)},
		{name: "router", ask: poster(b, strings.TrimPrefix(c.Node("router:0").URL, "http://"), "/v1/query", fmt.Sprintf(`{"table":"t","min_version":%d,"payload":%s}`, version, payload))},
	}
	for b.Loop() {
		for i := range ways {
			began := time.Now()
			ways[i].ask()
			ways[i].waits = append(ways[i].waits, time.Since(began))
		}
	}
	for _, way := range ways {
		slices.Sort(way.waits)
		b.ReportMetric(float64(way.waits[len(way.waits)/2].Microseconds()), "µs-"+way.name)
	}
}

func dial(b *testing.B, address string) net.Conn {
	conn, err := net.Dial("tcp", address)
	clustertest.Must(b, err)
	b.Cleanup(func() { conn.Close() })
	return conn
}

// poster uses a bare connection, so that an HTTP client's own cost does not flatter the sidecar.
func poster(b *testing.B, address, path, body string) func() {
	conn := dial(b, address)
	reader := bufio.NewReader(conn)
	request := fmt.Appendf(nil, "POST %s HTTP/1.1\r\nHost: %s\r\nContent-Length: %d\r\n\r\n%s", path, address, len(body), body)
	return func() {
		_, err := conn.Write(request)
		clustertest.Must(b, err)
		response, err := http.ReadResponse(reader, nil)
		clustertest.Must(b, err)
		n, err := io.Copy(io.Discard, response.Body)
		if err != nil || response.StatusCode != http.StatusOK || n < 1000 {
			b.Fatalf("%s: %d bytes, %v", response.Status, n, err)
		}
	}
}

func asker(b *testing.B, node *cluster.Node, identity string, request *datawire.Request) func() {
	conn := dial(b, strings.TrimPrefix(node.URL, "http://"))
	clustertest.Must(b, datawire.Upgrade(b.Context(), conn, node.Name, identity))
	var frames datawire.Splitter
	var reply datawire.Reply
	var tag uint32
	buffer := make([]byte, 64<<10)
	return func() {
		tag++
		_, err := conn.Write(request.Append(buffer[:0], tag))
		clustertest.Must(b, err)
		for done := false; !done; {
			n, err := conn.Read(buffer)
			clustertest.Must(b, err)
			clustertest.Must(b, frames.Feed(buffer[:n], func(kind datawire.Kind, _ uint32, body []byte) error {
				if !kind.Final() {
					return nil
				}
				done = true
				return reply.Decode(kind, body)
			}))
		}
		if reply.Kind != datawire.Result || reply.Total < 1000 {
			b.Fatalf("got %+v", reply)
		}
	}
}
