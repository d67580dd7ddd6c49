package sidecar

import (
	"bytes"
	"context"
	"log/slog"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/tidemark/tidemark/dataserver"
	"github.com/tidemark/tidemark/internal/netx"
	"github.com/tidemark/tidemark/internal/protocol/datawire"
	"github.com/tidemark/tidemark/internal/sidecar/enginetest"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestAStoppingSidecarFinishesAQueryThatNeedsAListing(t *testing.T) {
	e, dir := enginetest.Start(t, "s1"), t.TempDir()
	r := start(t, e, dir)
	must(t, r.load(t.Context(), 1, "a"))
	must(t, r.load(t.Context(), 2, "b"))
	must(t, r.catalog.close())

	ctx, stop := context.WithCancel(t.Context())
	cfg := dataserver.Config{
		Name: "s1", Identity: "store", Dir: dir, Listen: testkit.Address(t), Logger: slog.New(slog.DiscardHandler),
		Stores: []string{serve(t, http.NotFound)},
	}
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	listed := make(chan struct{})
	noteListed := sync.OnceFunc(func() { close(listed) })
	e.BeforeReply(func(path string) {
		noteListed() // So it listens.
		if path == "/query" {
			stop()
		}
	})
	running.Go(func() { testkit.Check(Run(ctx, Engine{URL: e.URL}, cfg)) })
	<-listed

	conn := testkit.Must(new(netx.Network).Dial(t.Context(), netx.Servers, cfg.Listen))
	defer conn.Close()
	must(t, datawire.Upgrade(t.Context(), conn, cfg.Name, cfg.Identity))
	request := &datawire.Request{Query: &datawire.Query{Table: []byte("t")}, Timeout: time.Minute, IDs: []uint64{1}, Needs: []uint64{2}}
	testkit.Must(conn.Write(request.Append(nil, 1)))
	var frames datawire.Splitter
	var reply datawire.Reply
	for buffer := make([]byte, 1<<10); reply.Kind == 0; {
		must(t, frames.Feed(buffer[:testkit.Must(conn.Read(buffer))], func(kind datawire.Kind, _ uint32, body []byte) error {
			if kind == datawire.Beat {
				return nil
			}
			return reply.Decode(kind, bytes.Clone(body))
		}))
	}
	if reply.Kind != datawire.Result || len(reply.Missing) > 0 {
		t.Errorf("got kind %d, with %q, and %v missing", reply.Kind, reply.Body, reply.Missing)
	}
}
