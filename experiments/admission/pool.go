package main

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/lab/cluster"
)

const (
	poolSize = 1024
	// quietEvery is how many of a pool's queries there are for each of a quiet table's.
	quietEvery = 100
	// normalWait is the longest that a query waits once its pool has caught up.
	normalWait = 50 * time.Millisecond
)

// pool overloads a router through a proxy's fixed pool of connections, which the quiet tables share.
func pool() {
	r := startReference(600, cluster.Options{})
	defer r.Close()
	quiet := slices.Collect(strings.Lines(r.quiet))
	for i, bodies := range []string{r.one, r.all} {
		var mixed strings.Builder
		for n, body := range slices.Collect(strings.Lines(bodies)) {
			if n%(quietEvery-1) == 0 {
				mixed.WriteString(quiet[n%len(quiet)])
			}
			mixed.WriteString(body)
		}
		few := connect(r.Cluster, traffic{queryPath, mixed.String(), poolSize / 2, 0})
		atPeak := few.runAfter(time.Second/2, *span/2)
		few.close()
		peak := atPeak.rate(atPeak.inSpan)
		fmt.Printf("%s: peak %.0f/s\n", [...]string{"one table", "all tables"}[i], peak)

		proxy := connect(r.Cluster, traffic{queryPath, mixed.String(), poolSize, 0})
		// The last number of each is how long a query may wait for a connection.
		for _, s := range []surge{{peak, 1.3, time.Hour}, {peak, 2, time.Hour}, {peak, 4, time.Second / 2}} {
			heavy, beside, behind := s.run(proxy)
			fmt.Printf(" %gx, queue %v: %.0f%% answered, %.0f%% refused; quiet p99 %.0f; normal after %.1f s\n", s.times, s.patience,
				100*heavy.rate(heavy.inSpan)/peak, 100*heavy.rate(heavy.refusedInSpan)/peak, beside.wait(.99), behind.Seconds())
		}
		proxy.close()
	}
}

// surge is so many times the peak for a span, and then a quarter of the peak. Queries wait in one
// queue for any free connection, and are dropped from it once they have waited for patience.
type surge struct {
	peak, times float64
	patience    time.Duration
}

// due is when query n is.
func (s surge) due(n int) time.Duration {
	during := min(float64(n), s.times*s.peak*span.Seconds())
	return time.Duration((during/s.times + 4*(float64(n)-during)) / s.peak * float64(time.Second))
}

// run returns what came of the surge's queries, and of the quiet tables' among them. behind
// is how long after the surge the last query was due that was late or not answered.
func (s surge) run(l *clients) (all, quiet *tally, behind time.Duration) {
	all, quiet = &tally{span: *span}, &tally{span: *span}
	began := time.Now()
	var next atomic.Int64
	var mu sync.Mutex
	var conns sync.WaitGroup
	for _, c := range l.open {
		conns.Go(func() {
			for calm := false; !calm; {
				n := int(next.Add(1))
				due := s.due(n)
				if time.Since(began)-due > s.patience {
					continue
				}
				time.Sleep(due - time.Since(began))
				code, at := l.ask(c, n), time.Since(began)
				mu.Lock()
				if due < *span {
					all.add(code, at-due, at)
					if n%len(l.requests)%quietEvery == 0 {
						quiet.add(code, at-due, at)
					}
				}
				if code != http.StatusOK || at-due > normalWait {
					behind = max(behind, due-*span)
				}
				calm = code == 0 || due > *span+behind+time.Second/2
				mu.Unlock()
			}
		})
	}
	conns.Wait()
	return all, quiet, behind
}
