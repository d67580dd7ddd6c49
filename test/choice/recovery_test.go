package choice_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

// steady is work with no slow machines or pauses.
const steady = "reference,slow-share=0,neighbour-chance=0,pause=0s"

func firstSegments(n int64) client.Query {
	return client.Query{Table: "events", Start: new(int64(0)), End: &n}
}

func TestNoQueryIsRefusedOnceHungEnginesHaveRecovered(t *testing.T) {
	t.Parallel()
	s := start(t, clustertest.Options{ServerFlags: []string{"--work", steady + ",workers=16,segment=1ms"}}, table("events", 600, a, b)...)
	for range 5 {
		s.complete(firstSegments(1))
		s.complete(firstSegments(600))
	}
	for server := range 2 {
		s.delayReplies(server, 60_000)
	}
	var running sync.WaitGroup
	q := firstSegments(600)
	q.TimeoutMS = 5000
	for range 12 {
		hung := q
		running.Go(func() { _, _ = s.Router(0).Query(t.Context(), unshared(hung)) }) // It can only time out.
		time.Sleep(time.Second)
	}
	for server := range 2 {
		s.delayReplies(server, 0)
	}
	running.Wait()
	q.TimeoutMS = 2000
	for range 5 {
		time.Sleep(time.Second)
		s.complete(q)
	}
}

func TestOneSlowQueryOfAKindGetsNoLaterQueryRefused(t *testing.T) {
	t.Parallel()
	s := start(t, clustertest.Options{ServerFlags: []string{"--workers", "4"}}, table("events", 1, a)...)
	other := func(ms int) client.Query {
		return client.Query{Table: "events", Payload: fmt.Appendf(nil, `{"kind":"other","delay_ms":%d}`, ms)}
	}
	for range 20 {
		s.complete(taking("events", 2))
	}
	s.complete(other(3000))
	var running sync.WaitGroup
	for i := range 60 {
		q := taking("events", 20)
		if i%4 == 0 {
			q = other(20)
		}
		running.Go(func() { s.complete(q) })
	}
	running.Wait()
}

// The whole takes 8 s on one worker.
func TestANewRoutersFirstQueryIsCutIfItsTimeoutNeedsThat(t *testing.T) {
	t.Parallel()
	s := start(t, clustertest.Options{ServerFlags: []string{"--work", steady + ",workers=16,segment=20ms,sigma=0"}}, table("events", 400, a, b)...)
	for range 3 {
		s.complete(client.Query{Table: "events", TimeoutMS: 6000})
	}
}
