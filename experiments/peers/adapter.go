package main

// This file makes an OpenSearch data node into an engine, in both ways that the manual offers. A segment is a shard,
// named by its number. OpenSearch keeps the data, so a load only notes the id, in memory: that is enough for a benchmark.

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"iter"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync"

	"github.com/go-faster/jx"
	"github.com/spf13/pflag"
	"github.com/valyala/fasthttp"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/dataserver"
	"github.com/tidemark/tidemark/internal/protocol/holdings"
)

// searchEngine is a client.Storage.
type searchEngine struct {
	name, url string
	held      sync.Map

	unloading sync.Mutex
	fence     string
}

func (e *searchEngine) IDs() iter.Seq[uint64] {
	return func(yield func(uint64) bool) { e.held.Range(func(id, _ any) bool { return yield(id.(uint64)) }) }
}

func (e *searchEngine) Lookup(id uint64) (client.SegmentInfo, bool) {
	value, _ := e.held.Load(id)
	info, ok := value.(client.SegmentInfo)
	return info, ok
}

func (e *searchEngine) Load(_ context.Context, segments []client.SegmentInfo) error {
	for _, info := range segments {
		e.held.Store(info.ID, info)
	}
	return nil
}

func (e *searchEngine) Unload(ids []uint64) error {
	for _, id := range ids {
		e.held.Delete(id)
	}
	return nil
}

// search returns rows for the stock merge, or nil if it lacks an id.
func (e *searchEngine) search(ids []uint64, payload []byte) ([]byte, error) {
	var names []string
	for _, id := range ids {
		info, ok := e.Lookup(id)
		if !ok {
			return nil, nil
		}
		names = append(names, info.Name)
	}
	reply, err := send(http.MethodPost, e.url+"/events/_search?preference=_shards:"+strings.Join(names, ",")+"%7C_only_local", payload)
	if err != nil {
		return nil, err
	}
	defer fasthttp.ReleaseResponse(reply)
	out := jx.Writer{Buf: make([]byte, 0, len(reply.Body()))}
	out.ArrStart()
	err = readBuckets(reply.Body(), len(ids), func(page, views, total []byte) {
		if len(out.Buf) > 1 {
			out.Comma()
		}
		out.RawStr(`{"page":`)
		out.ByteStr(page)
		out.RawStr(`,"views":`)
		out.Raw(views)
		out.RawStr(`,"total":`)
		out.Raw(total)
		out.ObjEnd()
	})
	out.ArrEnd()
	return out.Buf, err
}

// serveEmbedded takes a name, the node's URL, a folder, the store's identity, and its URLs.
func serveEmbedded() {
	e := &searchEngine{name: pflag.Arg(1), url: pflag.Arg(2)}
	check(must(dataserver.New(dataserver.Config{
		Name: e.name, Dir: pflag.Arg(3), Identity: pflag.Arg(4), Stores: strings.Split(pflag.Arg(5), ","),
		Storage: e, Workers: 16, MeasureWorkers: true, // As in the sidecar.
		Query: func(_ context.Context, result *dataserver.Result, r *dataserver.Request) error {
			found, err := e.search(r.IDs, r.Payload)
			if err != nil {
				return err
			}
			if found == nil {
				result.Lack(r.IDs...)
			}
			_, err = result.Write(found)
			return err
		},
	})).Run(context.Background()))
}

// serveAdapter serves the sidecar's four endpoints. It takes a name, the node's URL, and where to listen.
func serveAdapter() {
	e := &searchEngine{name: pflag.Arg(1), url: pflag.Arg(2), fence: rand.Text()}
	endpoints := map[string]func(*fasthttp.RequestCtx) error{"/segments": e.serveSegments, "/load": e.serveLoad, "/unload": e.serveUnload, "/query": e.serveQuery}
	check(fasthttp.Serve(quietListener{must(net.Listen("tcp", pflag.Arg(3)))}, func(c *fasthttp.RequestCtx) {
		if serve := endpoints[string(c.Path())]; serve == nil {
			c.NotFound()
		} else if err := serve(c); err != nil {
			c.Error(err.Error(), http.StatusServiceUnavailable)
		}
		// It comes last, since an error resets the headers.
		c.Response.Header.SetBytesV(holdings.EchoHeader, c.Request.Header.Peek(holdings.EchoHeader))
	}))
}

type quietListener struct{ net.Listener }

func (l quietListener) Accept() (net.Conn, error) { return quiet(l.Listener.Accept()) }

// quotedID is an id as the endpoints have it.
type quotedID uint64

func (id quotedID) MarshalText() ([]byte, error) { return strconv.AppendUint(nil, uint64(id), 10), nil }

func (e *searchEngine) serveSegments(c *fasthttp.RequestCtx) error {
	if _, err := send(http.MethodGet, e.url+"/", nil); err != nil {
		return err
	}
	ids := []quotedID{}
	for id := range e.IDs() {
		ids = append(ids, quotedID(id))
	}
	return json.NewEncoder(c).Encode(map[string]any{"server": e.name, "ids": ids})
}

func (e *searchEngine) serveLoad(c *fasthttp.RequestCtx) error {
	var asked struct {
		Segments []struct {
			ID      uint64 `json:",string"`
			Segment string
		}
	}
	if err := json.Unmarshal(c.PostBody(), &asked); err != nil {
		return err
	}
	for _, s := range asked.Segments {
		e.held.Store(s.ID, client.SegmentInfo{ID: s.ID, Name: s.Segment})
	}
	c.SetBodyString("{}")
	return nil
}

func (e *searchEngine) serveUnload(c *fasthttp.RequestCtx) error {
	asked, err := readOrder(c.PostBody())
	if err != nil {
		return err
	}
	e.unloading.Lock()
	defer e.unloading.Unlock()
	if asked.fence != e.fence {
		c.SetStatusCode(http.StatusConflict)
		return json.NewEncoder(c).Encode(map[string]string{"fence": e.fence})
	}
	e.fence = rand.Text()
	c.SetBodyString("{}")
	return e.Unload(asked.ids)
}

func (e *searchEngine) serveQuery(c *fasthttp.RequestCtx) error {
	asked, err := readOrder(c.PostBody())
	if err != nil {
		return err
	}
	found, err := e.search(asked.ids, asked.payload)
	if err != nil {
		return err
	}
	if found == nil {
		var missing []quotedID
		for _, id := range asked.ids {
			missing = append(missing, quotedID(id))
		}
		return json.NewEncoder(c).Encode(map[string]any{"missing": missing})
	}
	c.Response.AppendBodyString(`{"result":`)
	c.Response.AppendBody(found)
	c.Response.AppendBodyString("}")
	return nil
}

// order is the body of a query or an unload.
type order struct {
	ids     []uint64
	payload []byte
	fence   string
}

func readOrder(body []byte) (o order, _ error) {
	err := jx.DecodeBytes(body).ObjBytes(func(d *jx.Decoder, field []byte) (err error) {
		switch string(field) {
		case "payload":
			o.payload, err = d.Raw()
		case "fence":
			o.fence, err = d.Str()
		case "ids":
			err = d.Arr(func(d *jx.Decoder) error {
				text, _ := d.StrBytes() // No text is no number.
				id, err := strconv.ParseUint(string(text), 10, 64)
				o.ids = append(o.ids, id)
				return err
			})
		default:
			err = d.Skip()
		}
		return err
	})
	return o, err
}
