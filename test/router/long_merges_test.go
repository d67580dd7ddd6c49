package router_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/router"
)

func TestTwoTablesLongMergesLeaveRoomForAThird(t *testing.T) {
	t.Parallel()
	var list []client.Segment
	for _, name := range []string{"long", "long too", "short"} {
		list = append(list, client.Segment{Table: name, Name: "s", Rows: 1, Replicas: []string{"server-000"}})
	}
	c := clustertest.Start(t, clustertest.Options{Stores: 1, Routers: 1, Placement: clustertest.Placement(t, list...)})
	var merging atomic.Int32
	long, finish := context.WithCancel(t.Context())
	defer finish()
	merge := func(dst []byte, query router.Query, _ [][]byte) ([]byte, error) {
		if query.Table != "short" {
			merging.Add(1)
			<-long.Done()
		}
		return append(dst, '0'), nil
	}
	r, err := router.New(router.Config{
		Name: "embedded", Identity: c.Identity(), Stores: c.Store().URLs, Dir: t.TempDir(), Listen: "127.0.0.1:0",
		Loops: 1, Merge: merge, DrainDelay: -1, Logger: slog.New(slog.DiscardHandler),
	})
	clustertest.Must(t, err)
	stopped := make(chan error)
	go func() { stopped <- r.Run(t.Context()) }()
	t.Cleanup(func() { clustertest.Must(t, <-stopped) })

	embedded := client.Router{URL: r.URL(), HTTP: c.HTTP()}
	large := func(table string, n int, timeoutMS int64) (client.Answer, error) {
		q := withPayload(`{"pad":200000,"n":%d}`, n)
		q.Table, q.TimeoutMS, q.Merge = table, timeoutMS, &client.Merge{Sum: []string{"rows"}}
		return embedded.Query(t.Context(), q)
	}
	answered := func() error {
		_, err := large("short", 0, 20_000)
		return err
	}
	clustertest.Eventually(t, clustertest.Patience, answered)
	for n, table := range []string{"long", "long", "long too", "long too"} {
		go func() { _, _ = large(table, n, 20_000) }()
	}
	clustertest.Eventually(t, clustertest.Patience, func() error {
		if n := merging.Load(); n < 4 {
			return fmt.Errorf("only %d merges run", n)
		}
		return nil
	})
	var refused bool
	clustertest.Eventually(t, clustertest.Patience, func() error {
		_, err := large("short", 0, 1000)
		no, ok := errors.AsType[*client.Error](err)
		if refused = ok && no.StatusCode == http.StatusTooManyRequests; refused {
			return nil
		}
		return err // On a busy machine, the server may miss so short a timeout.
	})
	finish()
	clustertest.Eventually(t, clustertest.Patience, answered)
	if refused {
		t.Error("two tables' long merges held every slot, and a third table's merge was refused")
	}
}
