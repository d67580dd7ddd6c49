package dataserver_test

import (
	"context"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/dataserver"
	"github.com/tidemark/tidemark/internal/protocol/datawire"
)

// leaky has lost id 1 since it listed it, and has told nobody.
type leaky struct{ storage }

func (l leaky) Lookup(id uint64) (client.SegmentInfo, bool) {
	info, ok := l.storage.Lookup(id)
	return info, ok && id != 1
}

func TestAReplicaThatAQueryFindsGoneIsNoLongerCountedAsHeld(t *testing.T) {
	r := start(t, dataserver.Config{Storage: leaky{}}, func(context.Context, *dataserver.Result, *dataserver.Request) error {
		return nil
	})
	c := r.connect()
	c.send(1, request("", 1, 2, 77))
	c.expect(1, datawire.Result)
	for deadline := time.Now().Add(patience); r.server.Status().Held != 8; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("got %+v, want 8 held", r.server.Status())
		}
	}
}
