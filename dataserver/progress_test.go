package dataserver_test

import (
	"context"
	"encoding/json"
	"testing"

	"github.com/tidemark/tidemark/dataserver"
	"github.com/tidemark/tidemark/internal/protocol/datawire"
)

func TestAResultThatCoversAGrowingSegmentHasProgressOrFails(t *testing.T) {
	c := start(t, dataserver.Config{}, func(_ context.Context, r *dataserver.Request) (result dataserver.Result, err error) {
		err = json.Unmarshal(r.Payload, &result)
		return result, err
	}).connect()
	c.send(1, request(`{"Progress":1234}`, 1, 8))
	if f := c.expect(1, datawire.Result); f.Progress != 1234 || f.Early {
		t.Errorf("got %+v, want a progress of 1234", f)
	}
	c.send(2, request(`{}`, 1, 8))
	c.expect(2, datawire.Failed)
	c.send(3, request(`{"Missing":[8]}`, 1, 8))
	if f := c.expect(3, datawire.Result); f.Progress != 0 || f.Early {
		t.Errorf("got %+v, want no progress", f)
	}
}
