package main

import "slices"

// checkIDs returns what each id stood for in the engines' load orders.
func (c *checker) checkIDs() map[uint64]line {
	meaning := map[uint64]line{}
	for _, l := range c.Loads {
		if first, known := meaning[l.ID]; !known {
			meaning[l.ID] = l.line
		} else if first.key != l.key || first.Rows != l.Rows || first.Content != l.Content {
			c.fail("ids", "id %d stood for %s, and then for %s", l.ID, brief(first), brief(l))
		}
	}
	return meaning
}

// checkReceipts holds what engines were really sent to the versions that the requests name, and to clients' queries.
func (c *checker) checkReceipts() {
	meaning := c.checkIDs()
	type request struct {
		serial int64
		id     string
	}
	asked := map[request]*exchange{}
	for _, x := range c.Answers {
		asked[request{orderIn(x.Query.Payload).Serial, x.ID}] = x
	}
	for _, r := range c.Receipts {
		if r.Version < c.Base {
			continue
		}
		part := query{Table: r.Table, Start: r.Start, End: r.End}
		if r.Payload != "" {
			part = c.checkPayload(r, asked[request{orderIn([]byte(r.Payload)).Serial, r.RequestID}], part)
		}
		for _, n := range r.IDs {
			l := meaning[n]
			s := c.segmentAt(l.key, r.Version)
			if s == nil || l.Table != r.Table || s.Rows != l.Rows || s.Content != l.Content || !part.matches(s) ||
				!slices.Contains(c.eligible(s, r.Version), r.Server) {
				c.fail("sent", "id %d (%s) is not a match that is online there at that version: %s", n, brief(l), brief(r))
				break
			}
		}
	}
}

// checkPayload returns the part of the client's query that a request is for, or else the fallback.
func (c *checker) checkPayload(r *receipt, x *exchange, fallback query) query {
	if x == nil || string(x.Query.Payload) != r.Payload {
		c.fail("payload", "no client sent these bytes under this request id: %s", brief(r))
		return fallback
	}
	for _, part := range c.parts(x.Query, r.Version) {
		if part.Table == r.Table && sameBound(part.Start, r.Start) && sameBound(part.End, r.End) {
			return part
		}
	}
	c.fail("payload", "%s has another table or range than %s", brief(r), brief(x.Query))
	return fallback
}
