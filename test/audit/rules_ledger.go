package main

import (
	"slices"
	"strings"
)

// checkLedger judges a run with restores. It has no log, so it holds the last placement to the acknowledgements.
func checkLedger(r *record) verdict {
	c, t := &checker{record: r}, newTimes(r)
	v := verdict{kinds: map[string]int{"restores": len(r.Restores), "regroups": r.Regroups, "recoveries": r.Recoveries}}
	final := map[key]bool{}
	for _, l := range r.Reads[0].Lines {
		final[l.key] = true
	}
	for _, read := range r.Reads {
		if !slices.EqualFunc(read.Lines, r.Reads[0].Lines, sameContent) {
			c.fail("reads", "members end with different placements")
		}
	}
	last := map[key]*write{} // A segment's writer drops it only after adding it.
	given := map[int64]*write{}
	for _, w := range r.Writes {
		if w.Impostor {
			continue
		}
		if !r.Custody || w.Change.Ops[0].Table == ledger {
			last[w.Change.Ops[0].key] = w
		}
		a, acknowledged := w.acknowledged()
		if !acknowledged {
			v.refusedChanges++
			continue
		}
		v.changes++
		if seen := t.seen.before(sentAt(w)); a.Version <= seen || given[a.Version] != nil {
			c.fail("order", "%s got version %d, which was issued before, or is not after %d", w.Change.ID, a.Version, seen)
		}
		given[a.Version] = w
		c.checkRepeats(w, a, v.kinds)
	}
	for k, w := range last {
		a, acknowledged := w.acknowledged()
		if !acknowledged || final[k] == (w.Change.Ops[0].Op == "add") {
			continue
		}
		v.kinds["undone"]++
		i := slices.IndexFunc(r.Restores, func(s *restore) bool { return s.overlaps(a.span) })
		switch {
		case i < 0:
			c.fail("durable", "lost, though no restore was from before it: %s", brief(w))
		case !strings.Contains(r.Restores[i].Report, `"`+k.Segment+`"`) && !strings.Contains(r.Restores[i].Report, "/"+k.Segment+`"`):
			c.fail("restore", "restore %d lost this, and its report does not name it: %s", i, brief(w))
		case r.Restores[i].Whole:
			v.kinds["undone_though_rolled"]++ // The store may stop before a router has what it last acknowledged.
		}
	}
	censuses := map[int64]census{}
	for _, counted := range r.Censuses {
		censuses[counted.Version] = counted
	}
	for _, x := range r.Answers {
		if a := &x.Answer; a.Version != nil {
			c.checkTiming(x, t)
			if want, taken := censuses[*a.Version]; taken && x.HTTP == 200 {
				v.kinds["counted"]++
				if whole := a.Missing.Count == 0; a.Segments+a.Missing.Count != want.Segments || whole != (a.Status == "complete") || whole && a.Rows != want.Rows {
					c.blame("covers", x, "its version has %s", brief(want))
				}
			}
		}
		if x.From >= r.Healed && (x.Answer.Status != "complete" || x.Answer.Segments != len(final)) {
			c.blame("heals", x, "want all %d segments after the last restore", len(final))
		}
		v.count(x, t)
	}
	c.checkCustody(v.kinds)
	c.checkIDs()
	c.checkProgress(&v, t)
	v.violations = c.violations
	return v
}

// checkRepeats holds every attempt at a change to the one that was acknowledged first.
func (c *checker) checkRepeats(w *write, first attempt, kinds map[string]int) {
	for _, a := range w.Attempts {
		switch {
		case a.HTTP == 200 && a.Version != first.Version, a.final():
			c.fail("once", "attempts at one change had different outcomes: %s", brief(w))
		case a.HTTP == 200 && a.From > first.To:
			kinds["repeats_found"]++
		case a.Code == "unknown_base":
			kinds["repeats_forgotten"]++
		}
	}
}
