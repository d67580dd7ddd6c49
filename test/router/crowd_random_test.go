package router_test

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

// Clients repeat a few queries with all sorts of timeouts and priorities, and some hang up, while versions change.
func TestCrowdsOnManyLoopsGetTheirOwnAnswersAndLeaveNothingHeld(t *testing.T) {
	t.Parallel()
	// So short a wait makes a loop count as crowded, and pass its clients on.
	c := clustertest.Start(t, clustertest.Options{
		Stores: 1, Routers: 1, RouterFlags: []string{"--loops=4", "--overload-wait=100us"}, Placement: clustertest.Placement(t, onThreeServers...),
	})
	var newest atomic.Uint64
	var shared atomic.Int64
	ctx, stop := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	defer clients.Wait()
	defer stop()
	for i := range uint64(48) {
		clients.Go(func() {
			for rng := rand.New(rand.NewPCG(i, 1)); ctx.Err() == nil; {
				q := withPayload(`{"echo":true,"delay_ms":%d,"pad":%d}`, 10*rng.IntN(2), 30_000*rng.IntN(2))
				q.Client, q.AllowPartial = fmt.Sprint(i), rng.IntN(8) == 0
				q.Priority = []client.Priority{client.Low, client.Normal, client.High}[rng.IntN(3)]
				patience := clustertest.Patience
				switch rng.IntN(6) {
				case 0:
					q.TimeoutMS = 1 + rng.Int64N(40)
				case 1:
					patience = time.Duration(rng.IntN(20)) * time.Millisecond
				}
				waiting, hangUp := context.WithTimeout(ctx, patience)
				least := newest.Load()
				a, err := c.Router(0).Query(waiting, q)
				hungUp := waiting.Err() != nil
				hangUp()
				switch {
				case hungUp && (patience < clustertest.Patience || ctx.Err() != nil), a.Reason == "overloaded":
				case a.Version == nil || *a.Version < least:
					t.Errorf("after version %d, got %+v, %v", least, a, err)
				case a.Status != client.Complete && q.TimeoutMS <= 40:
				case a.Status != client.Complete || a.Checksum != checksum(onThreeServers) || len(a.Results) < 3 || !bytes.Contains(a.Results[0], q.Payload):
					t.Errorf("%s got %s %s, checksum %s, %.200s", q.Payload, a.Status, a.Reason, a.Checksum, a.Results)
				default:
					newest.CompareAndSwap(least, *a.Version)
					if a.Shared {
						shared.Add(1)
					}
				}
			}
		})
	}
	changes := 0
	clustertest.Eventually(t, clustertest.Patience, func() error {
		changes++
		commit(t, c, client.Op{Op: client.OpServer, Server: fmt.Sprint("spare-", changes), State: client.Down})
		// Each loop that is in use has its own connection to each server.
		if dials := metric(t, c, "tidemark_router_dials_total"); shared.Load() < 1000 || dials <= 3 {
			return fmt.Errorf("%d shared answers, and %v dials", shared.Load(), dials)
		}
		return nil
	})
	stop()
	clients.Wait()
	awaitNothingHeld(t, c)
}
