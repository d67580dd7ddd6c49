package main

import (
	"cmp"
	"reflect"
	"slices"
	"time"
)

// alike reports whether two queries differ only in what a shared run allows.
func alike(a, b query) bool {
	a.Client, a.Timeout, a.Priority = b.Client, b.Timeout, b.Priority
	return reflect.DeepEqual(a, b)
}

// checkCrowds has what is particular to shared runs. Every other rule judges a shared answer as if it had run alone.
func (c *checker) checkCrowds() {
	crowds := map[int64][]*exchange{}
	for _, x := range c.Answers {
		crowds[x.Crowd] = append(crowds[x.Crowd], x)
	}
	for _, x := range c.Answers {
		mate := func(y *exchange) bool { return y != x && y.From < x.To && alike(x.Query, y.Query) }
		if x.Answer.Shared && (x.Crowd == 0 || !slices.ContainsFunc(crowds[x.Crowd], mate)) {
			c.blame("shared", x, "no identical query was under way")
		}
		timeout := time.Duration(cmp.Or(x.Query.Timeout, 5000)) * time.Millisecond
		if x.Crowd != 0 && x.To-x.From < timeout && slices.ContainsFunc(x.Answer.Missing.Segments, func(m absent) bool { return m.Reason == "timeout" }) {
			c.blame("shared", x, "it timed out before its own timeout")
		}
	}
}

// checkQuotas holds each router to a rate for each client, with a burst of one second's worth: no more, and no less.
func (c *checker) checkQuotas() {
	type asker struct{ router, client string }
	asked := map[asker][]*exchange{}
	for _, x := range c.Answers {
		if x.Query.Table == metered {
			who := asker{x.Router, x.Query.Client}
			asked[who] = append(asked[who], x)
		} else if x.Answer.Reason == "over_quota" {
			c.blame("quota", x, "the table has none")
		}
	}
	for _, all := range asked {
		slices.SortFunc(all, func(x, y *exchange) int { return cmp.Compare(y.To, x.To) })
		for i, x := range all {
			if x.HTTP == 200 && c.overspent(all[i:]) {
				c.blame("quota", x, "its client had used its quota")
			} else if x.Answer.Reason == "over_quota" && !mayHaveSpent(all, x) {
				c.blame("quota", x, "its client had quota left")
			}
		}
	}
}

func allowance(d time.Duration) float64 { return clientQuota * (1 + max(0, d).Seconds()) }

// overspent is given a client's queries, the latest reply first. It reports whether the last 10 s have too many answers.
func (c *checker) overspent(latest []*exchange) bool {
	x, answered := latest[0], 0.0
	during := x.span
	for _, y := range latest {
		if y.To < x.To-10*time.Second {
			break
		}
		if y.HTTP != 200 {
			continue
		}
		answered, during.From = answered+1, min(during.From, y.From)
		if answered > allowance(during.To-during.From) {
			return !slices.ContainsFunc(c.Faults, func(f *fault) bool { return f.Nodes[0] == x.Router && f.restarts() && f.overlaps(during) })
		}
	}
	return false
}

// mayHaveSpent reports whether the client's other queries could have left nothing for x.
func mayHaveSpent(latest []*exchange, x *exchange) bool {
	spent := 0.0
	for _, y := range latest {
		if y.Answer.Reason == "over_quota" || y.From > x.To {
			continue
		}
		// A router may still take up a query whose client has gone.
		if spent++; y.HTTP == 0 && y.To > x.From-time.Second || spent+1 > allowance(x.From-y.To) {
			return true
		}
	}
	return false
}
