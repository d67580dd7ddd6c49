package dataserver_test

import (
	"context"
	"testing"
	"time"

	"github.com/tidemark/tidemark/dataserver"
	"github.com/tidemark/tidemark/internal/protocol/datawire"
)

func TestAQueryThatBreaksOffAtItsDeadlineGivesNoResult(t *testing.T) {
	for name, scan := range map[string]func(context.Context, *dataserver.Request){
		"by its context": func(ctx context.Context, _ *dataserver.Request) { <-ctx.Done() },
		"by the clock":   func(_ context.Context, r *dataserver.Request) { time.Sleep(time.Until(r.Deadline)) },
	} {
		t.Run(name, func(t *testing.T) {
			c := start(t, dataserver.Config{}, func(ctx context.Context, result *dataserver.Result, r *dataserver.Request) error {
				scan(ctx, r)
				return write(result, []byte(`"some rows"`))
			}).connect()
			brief := request("q", 1)
			brief.Timeout = 200 * time.Millisecond
			c.send(1, brief)
			c.expect(1, datawire.Cancelled)
		})
	}
}

// punctual is an engine that breaks off at each call's deadline, with no error.
type punctual struct{}

func (punctual) Start(_ time.Time, call *dataserver.Call) {
	time.Sleep(time.Until(call.Deadline))
	call.Result.SetSums(dataserver.Sums{Segments: 1})
	call.Finish(nil)
}

func (punctual) Stop(time.Time, *dataserver.Call) {}
func (punctual) Turn(time.Time) time.Time         { return time.Time{} }

func TestAnEngineThatBreaksOffAtItsDeadlineGivesNoResult(t *testing.T) {
	c := start(t, dataserver.Config{Engine: punctual{}}, nil).connect()
	brief := request("q", 1)
	brief.Timeout = 20 * time.Millisecond
	c.send(1, brief)
	c.expect(1, datawire.Cancelled)
}
