package main

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/procfs"

	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/run/bench"
	"github.com/tidemark/tidemark/internal/lab/workload/gen"
	"github.com/tidemark/tidemark/internal/testkit"
)

const queryPath = "/v1/query"

// reference is a generated fleet of 150 tables, with their queries sorted by what the
// scenarios need: those of the ten least busy tables, of all the others, and of the busiest.
type reference struct {
	*bench.Bench
	quiet, one, all string
}

func startReference(servers int, options cluster.Options) *reference {
	spec := gen.Reference(1).WithSegments(servers * 500)
	spec.Servers, spec.Seed = servers, uint64(time.Now().Unix())
	options.Binary, options.Stores, options.Routers = *binary, 1, 1
	options.Nodes = map[string]cluster.NodeOptions{"router": {CPUs: *core}}
	r := &reference{Bench: testkit.Must(bench.Start(context.Background(), bench.Options{Fleet: spec, Cluster: options}))}

	var bodies, tables []string
	byTable := map[string][]string{}
	for q := range r.Fleet.Queries(spec.Seed, 1) {
		body := string(testkit.Must(json.Marshal(q.Query))) + "\n"
		bodies, tables, byTable[q.Table] = append(bodies, body), append(tables, q.Table), append(byTable[q.Table], body)
		if len(bodies) == 200_003 {
			break
		}
	}
	ranked := slices.SortedFunc(maps.Keys(byTable), func(a, b string) int { return len(byTable[a]) - len(byTable[b]) })
	var quiet, all strings.Builder
	for i, body := range bodies {
		if slices.Contains(ranked[:10], tables[i]) {
			quiet.WriteString(body)
		} else {
			all.WriteString(body)
		}
	}
	r.quiet, r.one, r.all = quiet.String(), strings.Join(byTable[ranked[len(ranked)-1]], ""), all.String()
	return r
}

// overload offers a router's core more than it can take, from servers that answer at once.
func overload() {
	r := startReference(600, cluster.Options{})
	defer r.Close()
	r.overload(200, 256, 512)
}

// overloadServers does the same to 30 servers that take time, behind a router with time to spare.
func overloadServers() {
	r := startReference(30, cluster.Options{ServerFlags: []string{"--work=reference,request=8ms,segment=800us"}})
	defer r.Close()
	r.overload(60, 128, 256)
}

// overload finds the peak with those numbers of clients, and then passes it in each way.
func (r *reference) overload(quietRate int, ladder ...int) {
	quiet := connect(r.Cluster, traffic{queryPath, r.quiet, 50, quietRate})
	defer quiet.close()
	quiet.run(time.Second)
	fmt.Printf("calm: quiet p99 %.1f\n", quiet.run(*span).wait(.99))
	stage := func(load *clients, lead, span time.Duration) (heavy, beside *tally, core float64) {
		done, busy := make(chan *tally), make(chan float64)
		go func() { done <- quiet.runAfter(lead, span) }()
		time.AfterFunc(lead, func() { busy <- r.busy(span) })
		return load.runAfter(lead, span), <-done, <-busy
	}
	for i, bodies := range []string{r.one, r.all} {
		var best *clients
		var before float64
		for _, n := range ladder {
			few := connect(r.Cluster, traffic{queryPath, bodies, n, 0})
			defer few.close()
			if heavy, _, _ := stage(few, time.Second/4, *span/2); heavy.rate(heavy.inSpan) > before {
				best, before = few, heavy.rate(heavy.inSpan)
			}
		}
		fmt.Printf("%s: peak with %d clients\n", [...]string{"one table", "all tables"}[i], best.conns)
		quietAtPeak := &tally{}
		for _, times := range []int{2, 4, 0} {
			many := connect(r.Cluster, traffic{queryPath, bodies, 8 * slices.Max(ladder), times * int(before)})
			heavy, beside, core := stage(many, time.Second, *span)
			after := quiet.runAfter(time.Second, time.Second/2)
			many.close()

			// A core's speed drifts by a fifth within seconds, so the peak is the mean of one just before and one just after.
			again, besideAgain, _ := stage(best, time.Second/4, *span/2)
			peak := (before + again.rate(again.inSpan)) / 2
			before, quietAtPeak.answered = again.rate(again.inSpan), append(quietAtPeak.answered, besideAgain.answered...)
			fmt.Printf(" %s: %.0f%% of %.0f/s answered, %.0f%% refused, core %.0f%%; %d failed; quiet p50 %.1f, p99 %.1f, 1 s after %.1f; %d missed\n",
				[...]string{0: "retry", 2: "2x", 4: "4x"}[times], 100*heavy.rate(heavy.inSpan)/peak, peak, 100*heavy.rate(heavy.refusedInSpan)/peak, 100*core, heavy.failed,
				beside.wait(.5), beside.wait(.99), after.wait(.99), beside.missed()+after.missed())
		}
		fmt.Printf(" quiet p99 at the peak %.1f\n", quietAtPeak.wait(.99))
	}
}

// connections tells what an overload costs a router from what its many connections do. Rates drift
// from second to second, so three loads of one table take short turns, and each is summed.
func connections() {
	const few, many, rounds = 512, 4096, 4
	r := startReference(600, cluster.Options{})
	defer r.Close()
	narrow := connect(r.Cluster, traffic{queryPath, r.one, few, 0})
	defer narrow.close()
	wide := connect(r.Cluster, traffic{queryPath, r.one, many, 0})
	defer wide.close()
	var peak, spread, twice, refused float64
	for range rounds {
		atPeak := narrow.runAfter(time.Second/4, *span/2)
		peak += float64(atPeak.inSpan)

		wide.rate, wide.turns = 0, make(chan struct{}, few)
		spread += float64(wide.runAfter(time.Second/4, *span/2).inSpan)

		wide.rate, wide.turns = 2*int(atPeak.rate(atPeak.inSpan)), nil
		over := wide.runAfter(time.Second, *span/2)
		twice, refused = twice+float64(over.inSpan), refused+float64(over.refusedInSpan)
	}
	fmt.Printf("%d connections: %.0f/s; %d, with %d asking at a time: %.0f%%; at 2x: %.0f%% answered, %.0f%% refused\n",
		few, peak/rounds/(*span/2).Seconds(), many, few, 100*spread/peak, 100*twice/peak, 100*refused/peak)
}

// busy waits for so long, and returns the share of that time for which the router ran.
func (r *reference) busy(span time.Duration) float64 {
	router := testkit.Must(procfs.NewProc(r.Node("router:0").PID()))
	before := testkit.Must(router.Stat()).CPUTime()
	time.Sleep(span)
	return (testkit.Must(router.Stat()).CPUTime() - before) / span.Seconds()
}

// warm restarts a router under TLS, and loads it from the moment that it is ready.
func warm() {
	r := startReference(600, cluster.Options{TLS: true, ServerFlags: []string{"--work=reference"}})
	defer r.Close()
	router := r.Node("router:0")
	// The first rate is a router's share of the reference load.
	for _, rate := range []int{750, 750, 3000, 3000} {
		router.Kill()
		began := time.Now()
		testkit.Check(router.Start())
		for status, _ := router.Status(context.Background()); !status.Ready; status, _ = router.Status(context.Background()) {
			time.Sleep(2 * time.Millisecond)
		}
		fmt.Printf("%d/s, ready in %v; p99 by second:", rate, time.Since(began).Round(time.Millisecond))
		load, missed := connect(r.Cluster, traffic{queryPath, r.all, rate / 25, rate}), 0
		for range 4 {
			second := load.run(time.Second)
			missed += second.missed()
			fmt.Printf(" %.1f", second.wait(.99))
		}
		fmt.Printf("; %d missed\n", missed)
		load.close()
	}
}
