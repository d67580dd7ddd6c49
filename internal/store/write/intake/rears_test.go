package intake

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/internal/store/consensus/peers"
	"github.com/tidemark/tidemark/internal/store/feedserver/hub"
)

// slowRouter is others, of which "ready" alone hears a router that never catches up.
type slowRouter struct {
	others
	reset atomic.Bool // Calls to that member fail.
}

func (o *slowRouter) RoundTrip(r *http.Request) (*http.Response, error) {
	var rear hub.Rear
	switch {
	case strings.HasSuffix(r.URL.Path, peers.ProgressPath):
		return o.others.RoundTrip(r)
	case r.URL.Host != "ready":
	case o.reset.Load():
		return nil, errors.New("connection reset")
	case strings.HasSuffix(r.URL.Path, RoutersPath):
		<-r.Context().Done()
		return nil, r.Context().Err()
	default:
		rear.Delayed = hub.Straggler{Present: true, Name: "slow"}
	}
	w := httptest.NewRecorder()
	err := json.NewEncoder(w).Encode(rear)
	return w.Result(), err
}

func TestAResetBetweenMembersEndsNoWaitForARouter(t *testing.T) {
	for name, wait := range map[string]func(*Intake, context.Context, uint64) error{
		"a writer's": (*Intake).awaitServed, "a drain's": (*Intake).WaitRouters,
	} {
		synctest.Test(t, func(t *testing.T) {
			o := new(slowRouter)
			p := peers.New(peers.Config{Self: "self", Members: []string{"self", "loading", "ready"}, Seats: o, HTTP: &http.Client{Transport: o}})
			in := New(Config{
				Self: "self", Peers: p, QuorumHead: noQuorum, Rear: func(string, uint64) hub.Rear { return hub.Rear{} },
				WaitFollowers: func(context.Context, uint64) error { return nil },
			})
			ctx, stop := context.WithTimeout(t.Context(), 4*time.Second)
			defer func() { stop(); time.Sleep(time.Second) }()
			go p.Run(ctx)
			go in.Run(ctx)
			time.Sleep(time.Second)
			o.reset.Store(true)
			time.AfterFunc(200*time.Millisecond, func() { o.reset.Store(false) })
			if wait(in, ctx, othersHead) == nil {
				t.Errorf("%s wait ended, and the router lacks the version", name)
			}
		})
	}
}
