package dataserver_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/dataserver"
	"github.com/tidemark/tidemark/internal/protocol/datawire"
)

func TestRequestsInHandAreBoundedByTheirBytes(t *testing.T) {
	release := make(chan struct{})
	r := start(t, dataserver.Config{Workers: 1, MaxWait: time.Hour}, func(ctx context.Context, result *dataserver.Result, _ *dataserver.Request) error {
		select {
		case <-release:
		case <-ctx.Done():
		}
		return nil
	})
	c, large := r.connect(), request(strings.Repeat("x", datawire.MaxPayload), 1)
	const sent = 300
	for tag := range uint32(sent) {
		c.send(tag+1, large)
	}
	// The last is withdrawn, so that the server has read them all once that has ended.
	c.send(sent+1, request("small", 1))
	c.cancel(sent + 1)
	full := 0
	for f := c.next(); f.tag <= sent; f = c.next() {
		full++
		if f.Kind != datawire.Full {
			t.Fatalf("got kind %d", f.Kind)
		}
	}
	if held := sent - full; held < 200 || held > 256 {
		t.Errorf("the server holds %d requests of 1 MiB", held)
	}

	close(release)
	for range sent - full {
		c.next()
	}
	c.send(1, large)
	c.expect(1, datawire.Result)
}

func TestARequestOverTheProtocolsLimitsEndsItsConnection(t *testing.T) {
	r := start(t, dataserver.Config{}, newGate().query)
	longName := request("", 10)
	longName.Table = make([]byte, 1<<20)
	for _, asked := range []*datawire.Request{longName, request(strings.Repeat("x", datawire.MaxPayload+1), 10)} {
		c := r.connect()
		c.send(1, asked)
		c.expectEnd()
	}
}
