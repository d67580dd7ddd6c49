package router_test

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster"
)

func TestTimingsNameTheServerThatAnAnswerWaitedFor(t *testing.T) {
	t.Parallel()
	overBothTransports(t, oneRouter, func(t *testing.T, c *cluster.Cluster) {
		const delay = 30 * time.Millisecond
		declare(t, c, "slow", func(version uint64, ids []uint64, reply *scriptedReply) {
			time.Sleep(delay)
			holdsAll(version, ids, reply)
		})
		add(t, c, segments("s", 10, "slow"))

		if got := ask(t, c, everything).counts(t, 10).Timings; got != (client.Timings{}) {
			t.Errorf("a query that did not ask has the timings %+v", got)
		}
		began := time.Now()
		got := ask(t, c, client.Query{Table: table, Timings: true}).counts(t, 10).Timings
		switch {
		case got.Total < delay.Microseconds() || got.Total > time.Since(began).Microseconds():
			t.Errorf("%+v is not between the server's %v and the client's %v", got, delay, time.Since(began))
		case got.Before+got.Earlier+got.Link+got.Queue+got.Work+got.After != got.Total:
			t.Errorf("the parts of %+v do not add up", got)
		case got.Server != "slow" || got.Request == "" || got.Link+got.Queue+got.Work < delay.Microseconds()/2:
			t.Errorf("%+v does not put the wait on the slow server", got)
		}
	})
}
