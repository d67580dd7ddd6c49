package intake

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/internal/store/consensus/peers"
	"github.com/tidemark/tidemark/internal/store/feedserver/hub"
)

// unnoticing is members that at first fail each call with notice of their head.
type unnoticing struct {
	accounts
	takes atomic.Bool
}

func (o *unnoticing) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Query().Get(NoticeParam) == fmt.Sprint(othersHead) && (!o.takes.Load() || r.URL.Host != "a") {
		return nil, errors.New("reset")
	}
	return o.accounts.RoundTrip(r)
}

func TestAChangeIsAcknowledgedOnlyOnceAQuorumHasHadNotice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := new(unnoticing)
		p := peers.New(peers.Config{Self: "self", Members: []string{"a", "b", "self"}, Seats: o, HTTP: &http.Client{Transport: o}})
		in := New(Config{Self: "self", Peers: p, QuorumHead: noQuorum, Rear: func(string, uint64) hub.Rear { return hub.Rear{} }})
		ctx, stop := context.WithTimeout(t.Context(), time.Minute)
		defer func() { stop(); time.Sleep(time.Second) }()
		go p.Run(ctx)
		go in.Run(ctx)
		time.Sleep(time.Second)
		defer time.AfterFunc(time.Second, func() { o.takes.Store(true) }).Stop()
		if err := in.awaitServed(ctx, othersHead); err != nil || !o.takes.Load() {
			t.Errorf("got %v; another member has had notice: %v", err, o.takes.Load())
		}
	})
}
