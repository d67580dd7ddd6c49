package scatter_test

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/scatter"
)

// The first server is hedged long before it could count as silent, and the second lacks the segment.
func TestTheCallerOfAHungRetryCanLearnWhichServerItWaitsFor(t *testing.T) {
	m, q := source(segment(1, 1, 2)), all
	q.Retry, q.Timeout = &scatter.Retry{Version: m.head().snapshot.Version()}, time.Minute
	c := scatter.New(m, scatter.Config{})
	d := &driver{Run: scatter.NewRun[ids](c), t: t, now: time.Unix(1, 0)}
	began := d.now
	d.LastHeard = func(placement.ServerID) time.Time { return began }
	hung := d.ask(q).one()
	var hedges []scatter.Request
	for ; len(hedges) == 0; hedges = d.requests() {
		d.sleep()
	}
	d.reply(hedges[0], 1)
	if c.RestedSince(hung.Server, began) {
		t.Fatal("it rested before it was hedged")
	}
	for d.Wake().Sub(began) < 2*time.Second {
		d.sleep()
	}
	if d.Done() || !c.RestedSince(hung.Server, began) || c.RestedSince(hedges[0].Server, began) {
		t.Errorf("done is %t; the hung server has rested: %t; the other: %t", d.Done(), c.RestedSince(hung.Server, began), c.RestedSince(hedges[0].Server, began))
	}
	if c.RestedSince(hung.Server, began.Add(time.Minute)) {
		t.Error("an old rest counts for a later query")
	}
}
