package router

import (
	"time"

	"github.com/go-faster/jx"

	"github.com/tidemark/tidemark/internal/protocol/datawire"
	"github.com/tidemark/tidemark/scatter"
)

// lastResult is the latest result that a run awaited. An answer waits for all, so this one's path is the answer's.
// Its times count from the request's arrival.
type lastResult struct {
	server      string // empty until there is one
	kind        scatter.Kind
	made, came  time.Duration
	queued, ran time.Duration
}

func (j *job) noteResult(c *call, reply *datawire.Reply) {
	j.last = lastResult{c.serverName, c.kind, c.made, j.age(), reply.Queued, reply.Ran}
}

// age is how long the request has been here. The loop's clock would hide its planning, as that stands still during a turn.
func (j *job) age() time.Duration { return time.Since(j.began) }

// writeTimings divides took along the path of the last result, as [client.Timings]. The parts add up to it.
func (j *job) writeTimings(w *jx.Writer, took time.Duration) {
	left := took.Microseconds()
	w.RawStr(`,"timings":{"total_us":`)
	w.Int64(left)
	part := func(name string, d time.Duration) {
		us := min(max(d.Microseconds(), 0), left) // A server's clock may run fast.
		left -= us
		w.RawStr(name)
		w.Int64(us)
	}
	if last := j.last; last.server != "" && j.taken == nil {
		w.RawStr(`,"server":`)
		w.Str(last.server)
		w.RawStr(`,"request":`)
		w.Str(kindNames[last.kind])
		part(`,"before_us":`, j.calls[0].made)
		part(`,"earlier_us":`, last.made-j.calls[0].made)
		part(`,"work_us":`, last.ran)
		part(`,"queue_us":`, last.queued)
		part(`,"link_us":`, last.came-last.made-last.queued-last.ran)
		part(`,"after_us":`, took)
	}
	w.RawStr(`}`)
}
