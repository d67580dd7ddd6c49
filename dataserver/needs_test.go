package dataserver_test

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/dataserver"
	"github.com/tidemark/tidemark/internal/protocol/datawire"
)

// losing lacks one id from when it is told to.
type losing struct {
	storage
	lost atomic.Uint64
}

func (l *losing) Lookup(id uint64) (client.SegmentInfo, bool) {
	info, ok := l.storage.Lookup(id)
	return info, ok && id != l.lost.Load()
}

func TestAServerWithoutTheRestOfAPartitionAnswersForNoneOfIt(t *testing.T) {
	disk := new(losing)
	c := start(t, dataserver.Config{Storage: disk}, func(_ context.Context, result *dataserver.Result, r *dataserver.Request) error {
		if string(r.Payload) == "lose 3" {
			disk.lost.Store(3)
		}
		return write(result, []byte("rows"))
	}).connect()
	for tag, step := range []struct {
		payload, body string
		missing       []uint64
	}{{"whole", "rows", nil}, {"lose 3", "", []uint64{1, 2}}, {"lost", "", []uint64{1, 2}}} {
		asked := request(step.payload, 1, 2)
		asked.Needs = []uint64{4, 3}
		c.send(uint32(tag), asked)
		got := c.expect(uint32(tag), datawire.Result)
		if string(got.Body) != step.body || !slices.Equal(got.Missing, step.missing) || int(got.Segments) != 2-len(step.missing) {
			t.Errorf("%s: got %+v", step.payload, got)
		}
	}
}
