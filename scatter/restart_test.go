package scatter_test

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/scatter"
)

// Segment 1 is only on s1, which is silent, and has moved to s5, which is silent too, by the time that s1 fails.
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
		m.put(segment(1, 5))
		d.now = d.now.Add(timeout - left)
		d.Tick(d.now)
		d.Fail(d.now, silent.Ticket)
		d.Fail(d.now, d.one().Ticket) // an only replica's second try

		for asked := 0; !d.Done(); {
			for _, r := range d.requests() {
				if r.Server == 5 {
					continue
				}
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

func TestAQueryBeginsAgainOnceItsSegmentHasMovedOffADeadServer(t *testing.T) {
	for _, killed := range []bool{true, false} {
		m, q := source(segment(1, 1)), all
		q.Timeout = 30 * time.Second
		f := newFleet(t, m, scatter.Config{})
		f.beat(1)
		first := f.ask(q).one()
		m.put(segment(1, 2))
		if killed {
			f.Fail(f.now, first.Ticket)
			f.Fail(f.now, f.one().Ticket)
		}
		for !f.Unsent() && !f.Done() {
			f.sleep()
		}
		f.reply(f.one())
		f.want(scatter.Complete, "", 2, 1)
	}
}

func TestAPartialAnswerIsNotGivenUpForARestartThatCannotDoBetter(t *testing.T) {
	for took, change := range map[time.Duration]func(*memory){
		time.Second: func(m *memory) {
			m.publish(m.head().snapshot, &placement.Delta{Servers: []placement.Server{{ID: 1, Name: "s1"}}})
		},
		6 * time.Second: func(m *memory) { m.put(segment(1, 3)) },
	} {
		m, q := source(segment(1, 1), segment(2, 2)), all
		q.AllowPartial, q.Timeout = true, 10*time.Second
		d := start(t, m, q)
		asked := map[placement.ServerID]scatter.Request{}
		for _, r := range d.requests() {
			asked[r.Server] = r
		}
		d.Fail(d.now, asked[1].Ticket)
		d.Fail(d.now, d.one().Ticket)
		change(m)
		d.now = d.now.Add(took)
		d.reply(asked[2])
		d.want(scatter.Partial, "", 1, 2)
	}
}

func TestAStalledRequestIsRepeatedOnceAndEitherMayAnswer(t *testing.T) {
	for answering := range 2 {
		d := start(t, source(segment(1, 1)), all)
		asked := []scatter.Request{d.one()}
		d.Stalled(d.now, asked[0].Ticket)
		asked = append(asked, d.one())
		if d.Stalled(d.now, asked[1].Ticket); len(d.requests()) > 0 {
			t.Fatal("it was repeated twice")
		}
		d.reply(asked[answering])
		d.want(scatter.Complete, "", 1, 1)
	}
}
