package router_test

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/router"
)

func TestEndlessMergesLeaveRoomForOtherTablesAndStopWithTheirClients(t *testing.T) {
	t.Parallel()
	list := segments("a", 1, "server-000")
	other := client.Segment{Table: "other", Name: "b", Rows: 1, Replicas: []string{"server-000"}}
	c := clustertest.Start(t, clustertest.Options{Stores: 1, Routers: 1, Placement: clustertest.Placement(t, append(list, other)...)})
	var merging atomic.Int32
	endless := func(dst []byte, query router.Query, results [][]byte) (out []byte, err error) {
		if query.Table == table {
			merging.Add(1)
			defer merging.Add(-1)
			for err == nil && t.Context().Err() == nil {
				_, err = router.StockMerge(nil, query, results)
			}
		}
		return append(dst, '0'), err
	}
	r, err := router.New(router.Config{
		Name: "embedded", Identity: c.Identity(), Stores: c.Store().URLs, Dir: t.TempDir(), Listen: "127.0.0.1:0",
		Merge: endless, DrainDelay: -1, Logger: slog.New(slog.DiscardHandler),
	})
	clustertest.Must(t, err)
	stopped := make(chan error)
	go func() { stopped <- r.Run(t.Context()) }()
	t.Cleanup(func() { clustertest.Must(t, <-stopped) })
	until := func(what string, holds func() bool) {
		t.Helper()
		clustertest.Eventually(t, clustertest.Patience, func() error {
			if !holds() {
				return fmt.Errorf("still waiting for %s", what)
			}
			return nil
		})
	}
	until("the router", func() bool {
		code, _ := get(t, c, r.URL()+"/readyz")
		return code == http.StatusOK
	})

	embedded := client.Router{URL: r.URL(), HTTP: c.HTTP()}
	large := func(n int) client.Query {
		q := withPayload(`{"pad":200000,"n":%d}`, n)
		q.Merge = &client.Merge{Sum: []string{"rows"}}
		return q
	}
	waiting, hangUp := context.WithCancel(t.Context())
	defer hangUp()
	for n := range 6 {
		go func() { _, _ = embedded.Query(waiting, large(n)) }()
	}
	until("the merges", func() bool { return merging.Load() >= 3 })
	for range 5 {
		q := large(0)
		q.Table, q.TimeoutMS = other.Table, 20_000
		answer, err := embedded.Query(t.Context(), q)
		result{answer, err}.counts(t, 1)
	}
	hangUp()
	until("the merges to stop", func() bool { return merging.Load() == 0 })
}

func TestWhatAWaitingQueryKeepsCountsAgainstTheMemory(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Stores: 1, Routers: 1, RouterFlags: []string{"--query-memory", fmt.Sprint(256 << 10)}})
	silent, err := c.Network().Listen("127.0.0.1:0") // It never accepts.
	clustertest.Must(t, err)
	defer silent.Close()
	const servers = 300
	var ops []client.Op
	var list []client.Segment
	for i := range servers {
		name := fmt.Sprint("s", i)
		ops = append(ops, client.Op{Op: client.OpServer, Server: name, State: client.Up, Address: silent.Addr().String()})
		list = append(list, segments(name, 2, name, fmt.Sprint("s", (i+1)%servers))...)
	}
	commit(t, c, ops...)
	add(t, c, list)

	// Its ids take 10 kB, but the plans of its retries take more than there is.
	ask(t, c, client.Query{Table: table, TimeoutMS: 20_000}).refused(t, http.StatusUnprocessableEntity, "result_too_large")
	// These take 80 kB as a body, and 320 kB as a list.
	keyed := client.Query{Table: table, Keys: slices.Repeat([]string{"k"}, 20_000)}
	ask(t, c, keyed).refused(t, http.StatusUnprocessableEntity, "result_too_large")
	awaitNothingHeld(t, c)
}
