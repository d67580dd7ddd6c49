package intake

import (
	"context"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/internal/store/consensus/peers"
	"github.com/tidemark/tidemark/internal/store/feedserver/hub"
)

func TestAGroupIsAcknowledgedOneRoundTripAfterItsCommit(t *testing.T) {
	const roundTrip = 3 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		committed := time.Now().Add(1025 * time.Millisecond) // Between two regular looks.
		o := &lateMembers{serveAt: committed.Add(roundTrip / 2)}
		p := peers.New(peers.Config{Self: "self", Members: []string{"self", "loading", "ready"}, Seats: o, HTTP: &http.Client{Transport: o}})
		in := New(Config{Self: "self", Peers: p, QuorumHead: noQuorum, Rear: func(string, uint64) hub.Rear { return hub.Rear{} }})
		ctx, stop := context.WithCancel(t.Context())
		defer func() { stop(); time.Sleep(time.Second) }()
		go p.Run(ctx)
		go in.Run(ctx)
		time.Sleep(time.Until(committed))
		var writers sync.WaitGroup
		defer writers.Wait()
		for version := uint64(othersHead + 1); version > 0; version-- {
			writers.Go(func() {
				if err := in.awaitServedAmong(ctx, version, othersHead+1); err != nil || time.Since(committed) != roundTrip {
					t.Errorf("version %d: got %v after %v", version, err, time.Since(committed))
				}
			})
			time.Sleep(10 * time.Microsecond) // The first one's look has left by the time the next wakes.
		}
	})
}

// The leader's own word comes at once, and is as old as the others' round trip by the time that a quorum serves the change.
func TestMembersThatAreFarApartAreNotAskedTwice(t *testing.T) {
	const roundTrip = 3 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		committed := time.Now().Add(1025 * time.Millisecond) // Between two regular looks.
		o := &lateMembers{serveAt: committed.Add(roundTrip + time.Millisecond/2)}
		p := peers.New(peers.Config{Self: "self", Members: []string{"self", "loading", "ready"}, Seats: o, HTTP: &http.Client{Transport: o}})
		in := New(Config{Self: "self", Peers: p, QuorumHead: noQuorum, Rear: func(string, uint64) hub.Rear { return hub.Rear{} }})
		ctx, stop := context.WithCancel(t.Context())
		defer func() { stop(); time.Sleep(time.Second) }()
		go p.Run(ctx)
		go in.Run(ctx)
		time.Sleep(time.Until(committed))
		if err := in.awaitServed(ctx, othersHead+1); err != nil || time.Since(committed) >= 2*roundTrip {
			t.Errorf("got %v after %v", err, time.Since(committed))
		}
	})
}
