package dataserver

import (
	"time"

	"github.com/tidemark/tidemark/internal/protocol/datawire"
)

// evict stops a running call, so that another client can have its worker. Its router is not told.
func (c *Call) evict() {
	if h := c.session.handler; !c.stopped && !c.evicted {
		c.evicted = true
		h.cfg.Engine.Stop(h.loop.Now(), c)
	}
}

// requeue undoes all that the Engine did to an evicted call, and has it wait for a worker again.
func (c *Call) requeue(now time.Time) {
	h := c.session.handler
	h.meter.ended(now, c, datawire.Cancelled)
	c.copyFrom(&c.original)
	c.Result.reset()
	c.State = nil
	c.began = time.Time{}
	c.evicted = false
	h.queue.Requeue(now, &c.item)
}

// copyFrom reuses r's memory.
func (r *Request) copyFrom(from *Request) {
	ids, payload := append(r.IDs[:0], from.IDs...), append(r.Payload[:0], from.Payload...)
	*r = *from
	r.IDs, r.Payload = ids, payload
}
