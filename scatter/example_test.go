package scatter_test

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
	"github.com/tidemark/tidemark/scatter"
)

// An engine brings its transport and its merge. Here server 0 is broken, so its
// work goes to the other replica, and the one segment that has no other is named.
func ExampleDo() {
	// A real engine passes scatter.Feed(f), for a running *feed.Feed.
	views := source(segment(1, 0, 1), segment(2, 0, 1), segment(3, 0))
	coordinator := scatter.New(views, scatter.Config{})

	send := func(_ context.Context, request scatter.Request) (rows int, lacks []placement.SegmentID, err error) {
		if server, _ := request.Snapshot.Server(request.Server); server.Name == "s0" {
			return 0, nil, errors.New("connection refused")
		}
		return 100 * len(request.IDs), nil, nil
	}
	total := 0
	query := scatter.Query{Query: plan.Query{Table: "events"}, AllowPartial: true}
	outcome, err := scatter.Do(context.Background(), coordinator, query, send, func(rows int) { total += rows })
	if err != nil {
		panic(err)
	}
	fmt.Println(outcome.Status, "at version", outcome.Version, "stale:", outcome.Stale, "rows:", total)
	fmt.Printf("%+v\n", outcome.Missing)
	// Output:
	// partial at version 1 stale: false rows: 200
	// {Count:1 Segments:[{Name:seg-3 Table: Reason:server_failed Server:s0}]}
}

// An event loop drives the same logic with no goroutines. Here the first server
// is late, a hedge wins, and the late reply is ignored.
func ExampleRun() {
	run := scatter.NewRun[string](scatter.New(source(segment(1, 0, 1)), scatter.Config{}))
	now := time.Now()
	if err := run.Start(now, scatter.Query{Query: plan.Query{Table: "events"}}); err != nil {
		panic(err)
	}
	first, _ := run.Next(now)

	now = run.Wake() // The loop's timer fires before any reply.
	run.Tick(now)
	hedge, _ := run.Next(now)
	run.Reply(now, hedge.Ticket, "from the hedge", nil)
	run.Reply(now, first.Ticket, "from the late server", nil)

	for result := range run.Results() {
		fmt.Println(result)
	}
	fmt.Println(run.Done(), run.Outcome().Status)
	// Output:
	// from the hedge
	// true complete
}
