package scatter_test

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/scatter"
)

// Segment 1 is only on s1, which is silent, and is down by the time that it fails.
// Segment 2 is answered at once, but the next two servers that are asked for it are silent.
func TestARestartNeverLosesASegmentThatHasASoundReplica(t *testing.T) {
	const timeout = 300 * time.Millisecond
	for left := time.Millisecond; left < timeout; left += time.Millisecond {
		m, q := source(segment(1, 1), segment(2, 2, 3, 4)), all
		q.AllowPartial, q.Timeout = true, timeout
		// With hedges this slow, only the timeout limits the wait for a server.
		d := newDriver(t, m, scatter.Config{HedgeAfter: time.Second}).ask(q)
		var silent scatter.Request
		for _, r := range d.requests() {
			if r.Server == 1 {
				silent = r
			} else {
				d.reply(r)
			}
		}
		down := &placement.Delta{Servers: []placement.Server{{ID: 1, Name: "s1"}}}
		m.publish(m.head().snapshot, down)
		d.now = d.now.Add(timeout - left)
		d.Tick(d.now)
		d.Fail(d.now, silent.Ticket)
		d.Fail(d.now, d.one().Ticket) // an only replica's second try

		for asked := 0; !d.Done(); {
			for _, r := range d.requests() {
				if asked++; asked == 3 {
					d.reply(r)
				}
			}
			if !d.Done() {
				d.sleep()
			}
		}
		if o := d.Outcome(); o.Missing.Count != 1 || (o.Effort.Restarts == 1) != (left > timeout/3) {
			t.Fatalf("with %v left, want only seg-1 missing, and a restart if there is time: got %+v", left, o)
		}
	}
}
