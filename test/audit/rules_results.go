package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"time"
)

const misspelt = "evnets" // a column that no row has

func sameBound(a, b *int64) bool { return a == b || a != nil && b != nil && *a == *b }

// checkAnalysis judges an answer from the analysts' tables: first as plain queries, and then its result.
func (c *checker) checkAnalysis(x *exchange, t *times) {
	a, version := &x.Answer, *x.Answer.Version
	parts := c.parts(x.Query, version)
	before := len(c.violations)
	if x.Query.Table == sales {
		c.checkHalves(x, parts, t)
	} else {
		plain := *x
		plain.Query = parts[0]
		c.checkContent(&plain, t)
	}
	for i := before; i < len(c.violations); i++ {
		if v := &c.violations[i]; v.rule == "covers" && len(x.Query.Keys) > 0 {
			v.rule, v.detail = "keys", fmt.Sprintf("with keys %q, %s", x.Query.Keys, v.detail)
		}
	}
	if x.HTTP == 200 && x.Query.Table == clicks {
		c.checkStream(x, t)
	} else if x.HTTP == 200 && x.Query.Payload != nil && a.Missing.Count == len(a.Missing.Segments) {
		c.checkResult(x, parts)
	}
}

// covered lists the segments of one part that an answer does not name as missing.
func (c *checker) covered(x *exchange, part *query) map[string]*segment {
	found := c.matching(part, *x.Answer.Version)
	for _, m := range x.Answer.Missing.Segments {
		if m.Table == part.Table || x.Query.Table != sales {
			delete(found, m.Segment)
		}
	}
	return found
}

func (c *checker) checkHalves(x *exchange, parts []query, t *times) {
	a := &x.Answer
	if a.Reason == "unknown_table" {
		c.blame("hybrid", x, "the table and both halves exist")
	}
	if x.HTTP != 200 && a.Reason != "incomplete" {
		return
	}
	if !slices.EqualFunc(parts, a.Halves, func(p query, h half) bool {
		return p.Table == h.Table && sameBound(p.Start, h.Start) && sameBound(p.End, h.End)
	}) {
		c.blame("hybrid", x, "want the halves %s", brief(parts))
		return
	}
	if a.Missing.Count > len(a.Missing.Segments) {
		return // Which half lacks the others is not known.
	}
	// Each half is judged as a query of its own. The sums are known only for both together.
	named, segments, rows, sum := 0, 0, int64(0), uint64(0)
	for i, part := range parts {
		one := *x
		one.Query, one.Answer.Plan = part, a.Halves[i].Plan
		one.Answer.Missing.Segments = slices.DeleteFunc(slices.Clone(a.Missing.Segments), func(m absent) bool { return m.Table != part.Table })
		one.Answer.Missing.Count = len(one.Answer.Missing.Segments)
		if !x.Route {
			one.HTTP, one.Answer.Reason = 503, "incomplete"
		}
		c.checkContent(&one, t)
		named += one.Answer.Missing.Count
		for _, s := range c.covered(x, &part) {
			segments, rows, sum = segments+1, rows+s.Rows, sum+s.hash
		}
	}
	if named != a.Missing.Count {
		c.blame("hybrid", x, "a missing segment is of neither half")
	}
	if x.HTTP == 200 && !x.Route && (a.Segments != segments || a.Rows != rows || a.Checksum != fmt.Sprintf("%016x", sum)) {
		c.blame("hybrid", x, "want %d segments, %d rows and checksum %016x", segments, rows, sum)
	}
}

// checkResult holds a result to what one engine would give for all the covered segments.
func (c *checker) checkResult(x *exchange, parts []query) {
	a, o := &x.Answer, orderIn(x.Query.Payload)
	rule, results := "results", a.Results
	if x.Query.Merge != nil {
		rule, results = "merge", []json.RawMessage{a.Result}
	}
	if (a.Result != nil) != (x.Query.Merge != nil) || a.Result != nil && a.Results != nil || bytes.Contains(a.Result, []byte("padding")) {
		c.blame(rule, x, "result comes with a merge, in place of results, and has only the columns named")
		return
	}
	if !c.Engines {
		if rows, err := stubRows(results); err != nil || rows != a.Rows {
			c.blame(rule, x, "the buckets have %d rows (%v)", rows, err)
		}
		return
	}
	if !x.Query.Merge.plain() {
		var events []event
		for _, part := range parts {
			for _, s := range c.covered(x, &part) {
				events = append(events, eventsOf(s, part.Start, part.End)...)
			}
		}
		c.checkOrdered(x, events)
		return
	}
	var want, got totals
	for _, part := range parts {
		for _, s := range c.covered(x, &part) {
			want.scan(s, part.Start, part.End)
			if o.Reject != "" && poisoned(s) {
				c.blame("rejected", x, "every engine rejects %q", s.Segment)
				return
			}
		}
	}
	if x.Query.Merge.misspells() {
		if want != (totals{}) {
			c.blame("rejected", x, "no row has the merge's column")
		}
		return
	}
	for _, result := range results {
		order, err := got.gather(result)
		if err != nil || rule == "merge" && (!slices.IsSorted(order) || len(slices.Compact(order)) != len(order)) {
			c.blame(rule, x, "groups are out of order, repeated or unreadable (%v)", err)
			return
		}
	}
	if got != want {
		c.blame(rule, x, "want %v, got %v", want, got)
	}
}

func stubRows(results []json.RawMessage) (total int64, err error) {
	for _, result := range results {
		var buckets []struct{ Rows int64 }
		if err := json.Unmarshal(result, &buckets); err != nil {
			return 0, err
		}
		for _, b := range buckets {
			total += b.Rows
		}
	}
	return total, nil
}

// checkCause holds any answer to what it says of itself, and a refusal to its reason.
func (c *checker) checkCause(x *exchange) {
	a := &x.Answer
	if a.Router != "" && a.Router != x.Router || x.ID != "" && a.RequestID != x.ID {
		c.blame("cause", x, "it names another router or request")
	}
	for _, m := range a.Missing.Segments {
		k := key{x.Query.Table, m.Segment}
		if m.Table != "" {
			k.Table = m.Table
		}
		if m.Server != "" && !slices.Contains(c.online(k, *a.Version), m.Server) {
			c.blame("cause", x, "%q is blamed on %s, which was not to be asked", m.Segment, m.Server)
		}
	}
	if a.Status != "refused" {
		return
	}
	if a.Error == "" || a.Segments != 0 || a.Rows != 0 || a.Checksum != "" || a.Result != nil || a.Results != nil {
		c.blame("cause", x, "a refusal has a sentence, and no sums or results")
	}
	if a.Reason == "rejected" {
		words := orderIn(x.Query.Payload).Reject
		if x.Query.Merge.misspells() {
			words = misspelt
		}
		if words == "" || !strings.Contains(a.Error, words) {
			c.blame("rejected", x, "nothing was wrong with the query, or the words are not the engine's")
		}
	}
}

// checkMemory holds a router to what it said a moment before. A restart makes it forget.
func (c *checker) checkMemory(x *exchange, t *times) {
	m, a := x.Remembered, &x.Answer
	if m.HTTP == 404 && t.troubled(x.Router, span{x.From, m.At}) {
		return
	}
	if m.HTTP != 200 || m.Answer.Status != a.Status || !sameBound(m.Answer.Version, a.Version) || !reflect.DeepEqual(m.Answer.Missing, a.Missing) {
		c.blame("cause", x, "/v1/incomplete has %s", brief(m))
	}
}

func (c *checker) checkMistake(m mistake) {
	// A router that is not ready cannot know a table's settings.
	unjudged := m.HTTP == 0 || m.Reply.Reason == "not_ready" || m.Reply.Reason == "overloaded"
	if !unjudged && (m.HTTP != 400 || !strings.Contains(m.Reply.Error, m.Names)) {
		c.fail("cause", "want a 400 that names %q: %s", m.Names, brief(m))
	}
}

// checkRetry judges a route on the version that another router gave.
func (c *checker) checkRetry(x *exchange, t *times) {
	a, since := &x.Answer, span{x.Current, x.To}
	// Other routers use a version before it is acknowledged. One on a full link waits 2 s for it, and owes it no sooner than any change.
	onItsWay := x.Router == slowRouter && slices.ContainsFunc(t.backlogs, x.overlaps) && x.To-x.From >= lagLimit &&
		a.Version != nil && *a.Version < x.Query.Version && t.owed[x.Router].before(x.From+lagLimit) < x.Query.Version
	refused := a.Reason == "version_gone" || a.Reason == "behind" && a.Version != nil && *a.Version >= x.Query.MinVersion && !onItsWay
	if refused && x.To-x.Current < heldFor && !t.troubled(x.Router, since) && !t.troubled("store", since) {
		c.blame("retry", x, "the version was the head %v before, and the router had no fault", x.To-x.Current)
	}
	if due := t.acknowledged.before(x.From - time.Duration(a.Age+1)*time.Millisecond); x.HTTP == 200 && x.Query.Version < due {
		c.blame("retry", x, "version %d was acknowledged before the claimed proof", due)
	}
}
