package echo

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"sync"

	"github.com/valyala/fasthttp"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/netx"
)

// Sizes is a query's payload. It gives the bytes to send to each server, to get back from it, and to
// add to the answer. A message has at least 64.
type Sizes struct {
	Request int `json:"request"`
	Reply   int `json:"reply"`
	Answer  int `json:"answer"`
	// Pad brings the query itself to its size.
	Pad string `json:"pad,omitempty"`
}

// Route answers queries on l by echoing off the servers that they list, until ctx ends.
// Server n is the n'th address, going round. A query for a server that is lost is refused.
func Route(ctx context.Context, network *netx.Network, l net.Listener, name string, servers []string) error {
	var keepers, tried sync.WaitGroup
	defer keepers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = l.Close() })
	peers := make([]peer, len(servers))
	tried.Add(len(servers))
	for i, address := range servers {
		keepers.Go(func() { peers[i].keep(ctx, network, address, sync.OnceFunc(tried.Done)) })
	}
	tried.Wait()
	status, err := json.Marshal(client.Status{Name: name, Ready: true})
	if err != nil {
		return err
	}
	err = fasthttp.Serve(l, func(c *fasthttp.RequestCtx) {
		if c.IsPost() {
			answer(c, peers)
		} else {
			c.SetBody(status)
		}
	})
	if ctx.Err() != nil {
		return nil
	}
	return err
}

func answer(c *fasthttp.RequestCtx, peers []peer) {
	var q struct {
		Partitions []int32
		Payload    Sizes
	}
	if err := json.Unmarshal(c.PostBody(), &q); err != nil {
		c.Error(err.Error(), http.StatusBadRequest)
		return
	}
	g := &gathering{sizes: Sizes{Request: bounded(q.Payload.Request), Reply: bounded(q.Payload.Reply)}}
	message := make([]byte, g.sizes.Request)
	binary.LittleEndian.PutUint32(message, uint32(g.sizes.Request))
	binary.LittleEndian.PutUint32(message[4:], uint32(g.sizes.Reply))
	for _, n := range q.Partitions {
		peers[uint32(n)%uint32(len(peers))].send(g, message)
	}
	if g.Wait(); g.lost.Load() {
		c.SetStatusCode(http.StatusServiceUnavailable)
		c.SetBodyString(`{"status":"refused","reason":"incomplete","version":0}`)
		return
	}
	fmt.Fprintf(c, `{"status":"complete","version":0,%*s"servers":%d}`, min(q.Payload.Answer, mostSize), "", len(q.Partitions))
}
