package main

import (
	"slices"
	"time"
)

const (
	// blind is how long the store may take a copy to be there after it has gone: it misses a server after 4 s.
	blind = 5 * time.Second
	// reportAge bounds the age of the progress that the store goes by: a second for the report, and the rest for the sidecar's listing.
	reportAge = 2 * time.Second
)

// checkCustody holds each unload, drain, retirement and commit of the trials to what the engines really had.
func (c *checker) checkCustody(kinds map[string]int) {
	trials, byData := map[string]*trial{}, map[string][]*holding{}
	for _, t := range c.Trials {
		trials[t.Table] = t
		kinds["trials"]++
		if t.Owed != 0 {
			kinds["chases"]++
		}
		if t.Read < t.Owed {
			c.fail("custody", "a stream was handed to a copy %d ms short of the old one: %s", t.Owed-t.Read, brief(t))
		}
	}
	for _, h := range c.Holdings {
		byData[h.Data] = append(byData[h.Data], h)
	}
	held := func(h *holding) span { return span{h.From - c.Began, h.To - c.Began} }
	// isLast reports whether the rows were wanted while the store decided, and no other server had them in sight.
	isLast := func(h *holding, deciding span) bool {
		return trials[h.Table].Wanted.contains(deciding) && !slices.ContainsFunc(byData[h.Data], func(other *holding) bool {
			standsIn := other.Server != h.Server || h.Unloaded && held(h).To == deciding.To && other.To > h.To
			return standsIn && !other.Away && held(other).overlaps(span{deciding.From - other.unseen(), deciding.To})
		})
	}
	for _, h := range c.Holdings {
		if at := held(h).To; h.Unloaded && trials[h.Table].Wanted.contains(span{at, at}) {
			kinds["unloads"]++
			if isLast(h, span{at, at}) {
				c.fail("custody", "%s unloaded the last copy of %s at %v: %s", h.Server, h.Data, at, brief(trials[h.Table]))
			}
		}
	}
	for _, w := range c.Writes {
		o := w.Change.Ops[0]
		if o.Op != "drain" && o.Op != "retire_server" || len(w.Attempts) == 0 {
			continue
		}
		a, made := w.acknowledged()
		if !made {
			a = w.Attempts[len(w.Attempts)-1]
		}
		deciding := span{sentAt(w), a.To}
		last := slices.IndexFunc(c.Holdings, func(h *holding) bool {
			return h.Server == o.Server && held(h).contains(deciding) && isLast(h, deciding)
		})
		switch {
		case made && last >= 0:
			h := c.Holdings[last]
			c.fail("custody", "%s of %s at %v gave up the last copy of %s: %s", o.Op, o.Server, a.To, h.Data, brief(trials[h.Table]))
		case made:
			kinds[o.Op]++
		case last >= 0:
			kinds[o.Op+"_barred"]++
		}
	}
	if c.Custody && (kinds["unloads"] == 0 || kinds["retire_server"] == 0 || kinds["retire_server_barred"] == 0) {
		c.fail("progress", "the trials left too little to judge: %v", kinds)
	}
}

// unseen is how long the store may have missed the end of a holding. It is not blind to its own orders.
func (h *holding) unseen() time.Duration {
	if h.Unloaded {
		return 0
	}
	return blind
}
