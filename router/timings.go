package router

import (
	"time"

	"github.com/go-faster/jx"

	"github.com/tidemark/tidemark/client"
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
	c.answered, c.closed, c.queued, c.ran = true, j.age(), reply.Queued, reply.Ran
	j.last = lastResult{c.serverName, c.kind, c.made, c.closed, reply.Queued, reply.Ran}
}

// age is how long the request has been here. The loop's clock would hide its planning, as that stands still during a turn.
func (j *job) age() time.Duration { return time.Since(j.began) }

// timings divides took along the path of the last result. The parts add up to it.
func (j *job) timings(took time.Duration) client.Timings {
	left := took.Microseconds()
	t := client.Timings{Total: left}
	part := func(d time.Duration) int64 {
		us := min(max(d.Microseconds(), 0), left) // A server's clock may run fast.
		left -= us
		return us
	}
	if last := j.last; last.server != "" && j.taken == nil {
		t.Server, t.Request = last.server, kindNames[last.kind]
		t.Before = part(j.calls[0].made)
		t.Earlier = part(last.made - j.calls[0].made)
		t.Work = part(last.ran)
		t.Queue = part(last.queued)
		t.Link = part(last.came - last.made - last.queued - last.ran)
		t.After = part(took)
	}
	return t
}

func (j *job) writeTimings(w *jx.Writer, took time.Duration) {
	t := j.timings(took)
	field := func(name string, us int64) {
		w.RawStr(name)
		w.Int64(us)
	}
	field(`,"timings":{"total_us":`, t.Total)
	if t.Server != "" {
		w.RawStr(`,"server":`)
		w.Str(t.Server)
		w.RawStr(`,"request":`)
		w.Str(t.Request)
		field(`,"before_us":`, t.Before)
		field(`,"earlier_us":`, t.Earlier)
		field(`,"work_us":`, t.Work)
		field(`,"queue_us":`, t.Queue)
		field(`,"link_us":`, t.Link)
		field(`,"after_us":`, t.After)
	}
	w.RawStr(`}`)
}
