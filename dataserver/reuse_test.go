package dataserver_test

import (
	"bytes"
	"context"
	"testing"

	"github.com/tidemark/tidemark/dataserver"
	"github.com/tidemark/tidemark/internal/protocol/datawire"
)

func TestAnEngineMayReuseASmallResultOnceItHasReturnedIt(t *testing.T) {
	want := bytes.Repeat([]byte("1"), 64<<10)
	c := start(t, dataserver.Config{}, func(ctx context.Context, _ *dataserver.Request) (dataserver.Result, error) {
		body := bytes.Clone(want)
		context.AfterFunc(ctx, func() { clear(body) })
		return dataserver.Result{Body: body}, nil
	}).connect()
	for tag := range uint32(200) {
		c.send(tag, request("q", 1))
		if reply := c.expect(tag, datawire.Result); !bytes.Equal(reply.Body, want) {
			t.Fatalf("request %d got what its buffer held later", tag)
		}
	}
}
