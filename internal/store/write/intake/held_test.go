package intake

import (
	"context"
	"encoding/binary"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/internal/store/consensus/peers"
	"github.com/tidemark/tidemark/internal/store/feedserver/hub"
)

// lateMembers is newcomer, with members that take until a given time to serve one more version.
type lateMembers struct {
	newcomer
	serveAt time.Time
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(p []byte) (int, error) { return f(p) }

func (o *lateMembers) RoundTrip(r *http.Request) (*http.Response, error) {
	if !strings.HasSuffix(r.URL.Path, peers.ProgressPath) {
		return o.newcomer.RoundTrip(r)
	}
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(readerFunc(func(p []byte) (int, error) {
		time.Sleep(time.Millisecond)
		version := uint64(othersHead)
		if !time.Now().Before(o.serveAt) {
			version++
		}
		return copy(p, binary.LittleEndian.AppendUint64(nil, version)), r.Context().Err()
	}))}, nil
}

func TestAWriterWaitsForARouterThatConnectedWhileItsChangeWasHeldUp(t *testing.T) {
	for phase := time.Duration(0); phase < 60*time.Millisecond; phase += 7 * time.Millisecond {
		synctest.Test(t, func(t *testing.T) {
			o := &lateMembers{serveAt: time.Now().Add(1200*time.Millisecond + phase)}
			p := peers.New(peers.Config{Self: "self", Members: []string{"self", "loading", "ready"}, Seats: o, HTTP: &http.Client{Transport: o}})
			in := New(Config{Self: "self", Peers: p, QuorumHead: noQuorum, Rear: func(string, uint64) hub.Rear { return o.rear("self") }})
			ctx, stop := context.WithTimeout(t.Context(), 3*time.Second)
			defer func() { stop(); time.Sleep(time.Second) }()
			go p.Run(ctx)
			go in.Run(ctx)
			time.Sleep(time.Second)
			time.AfterFunc(time.Until(o.serveAt)-time.Millisecond/2, func() { o.at.Store("ready") })
			if err := in.awaitServed(ctx, othersHead+1); err == nil || !strings.Contains(err.Error(), `"slow"`) {
				t.Errorf("at %v: got %v, and a router lacks the version", phase, err)
			}
		})
	}
}
