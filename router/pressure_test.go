package router

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tidemark/tidemark/internal/query/admit"
	"github.com/tidemark/tidemark/internal/query/choice"
	"github.com/tidemark/tidemark/internal/query/fair"
)

func TestOnlyATableThatIsBehindMustReserveItsResultsAhead(t *testing.T) {
	const memory, offered = 64 << 20, 100
	fell := time.Unix(1, 0)
	for name, c := range map[string]struct {
		table       string
		after       time.Duration
		bytes, want int
	}{
		"behind":              {"t", 0, 1 << 20, 16}, // A client may hold half of the memory, and a result counts twice.
		"with small results":  {"t", 0, largeResults, offered},
		"with a wild guess":   {"t", 0, 100 * memory, 2},
		"another table":       {"u", 0, 1 << 20, offered},
		"once it has kept up": {"t", behindFor, 1 << 20, offered},
	} {
		r := behindSince(fell, memory)
		if got := admitted(t, r, c.table, fell.Add(c.after), offered, c.bytes); got != c.want {
			t.Errorf("%s: %d were admitted, want %d", name, got, c.want)
		}
	}
}

func TestOnceATableIsOverrunItsQueriesAreSentOnlyWhileFewMergesWait(t *testing.T) {
	now := time.Unix(1, 0)
	r := behindSince(now, 64<<20)
	var leave func()
	for range enoughMerges + 1 {
		_, leave = r.asidePool.merges.of("t")
	}
	burst := admitted(t, r, "t", now, 100, 1<<20)
	r.memory.Give(fair.FlowOf("t", 0, choice.Normal), r.memory.Used())
	whileQueued := admitted(t, r, "t", now, 1, 1<<20)
	leave()
	if after := admitted(t, r, "t", now, 1, 1<<20); burst != 16 || whileQueued != 0 || after != 1 {
		t.Errorf("admitted %d of a burst, then %d, and %d once a merge had ended", burst, whileQueued, after)
	}
}

// behindSince returns a router that is behind with table t.
func behindSince(fell time.Time, memory int64) *Router {
	r := &Router{cfg: Config{Memory: memory}, memory: admit.NewPool(memory, memoryMultiple), metrics: newMetrics(prometheus.NewRegistry())}
	r.asidePool.pressure.note("t", fell)
	return r
}

// admitted offers queries that each expect so many bytes, and never end.
func admitted(t *testing.T, r *Router, table string, now time.Time, offered, bytes int) (count int) {
	for range offered {
		j := r.newJob()
		j.query.Table, j.flow = table, fair.FlowOf(table, 0, choice.Normal)
		if j.reserveExpected(now, bytes); j.scatter.Refusal() == "" {
			count++
		} else if j.scatter.Refusal() != overloaded {
			t.Fatalf("refused as %s", j.scatter.Refusal())
		}
	}
	return count
}
