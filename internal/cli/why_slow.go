package cli

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/client"
)

// Account is all that routers remember under one request id.
type Account struct {
	*Explanation // nil unless the answer was partial or refused
	Queries
}

// FindAccount asks every router. It fails if none has a record.
func FindAccount(ctx context.Context, hc *http.Client, routers []string, store *client.Store, id string) (a Account, err error) {
	a.Queries, err = FindQueries(ctx, hc, routers, id)
	past, lack := FindIncomplete(ctx, hc, routers, id)
	switch {
	case lack == nil:
		a.Explanation = new(Explain(ctx, store, past.Query.Table, past.Answer))
		return a, nil
	case err != nil || len(a.Running)+len(a.Slow) > 0:
		return a, err
	}
	err = fmt.Errorf("no router remembers request id %q: each keeps, until it restarts, only its latest answers that were partial or refused, or took over %s", id, span(a.SlowAfterMS))
	if len(a.Unheard) > 0 {
		err = fmt.Errorf("%w; these could not be asked: %s", err, strings.Join(a.Unheard, "; "))
	}
	return a, err
}

// shownRecords bounds those that an account words, since a client may give many queries one id.
const shownRecords = 5

// String says where the time went, for a statement and then for its parts, and what the answer lacked.
func (a Account) String() string {
	var p page
	records := slices.Concat(a.Running, a.Slow)
	slices.SortStableFunc(records, func(a, b client.QueryRecord) int {
		return cmp.Or(one(b.Statement != nil)-one(a.Statement != nil), cmp.Compare(b.Timings.Total, a.Timings.Total))
	})
	for i, r := range records[:min(shownRecords, len(records))] {
		what := "The query"
		if r.Statement != nil {
			what = "The SQL statement"
		} else if records[0].Statement != nil {
			what = "Its part"
		}
		if i > 0 {
			p.line("")
		}
		p.whereTimeWent(what, r)
	}
	p.more(len(records) - shownRecords)
	p.unheard(a.Unheard)
	if a.Explanation == nil {
		return p.text()
	}
	if p.Len() > 0 {
		p.line("")
	}
	return p.text() + a.Explanation.String()
}

// phase is a share of a query's time. Its words follow "was spent".
type phase struct {
	us    int64
	words string
}

func phasesOf(r client.QueryRecord) []phase {
	if s := r.Statement; s != nil {
		if s.Wait+s.Plan+s.Servers+s.Finish == 0 {
			return nil
		}
		return []phase{
			{s.Wait, "waiting for a place in the gateway, or for its version"},
			{s.Plan, "in the gateway, planning or working with no server"},
			{s.Servers, "waiting for servers"},
			{s.Finish, "in the gateway, combining the servers' rows"},
		}
	}
	t, server := r.Timings, Name(r.Timings.Server)
	if t.Server == "" {
		return nil
	}
	after := "in the router, fetching and merging results"
	if r.Status != client.Complete {
		after = "after the last result, waiting for others or merging"
	}
	return []phase{
		{t.Before, "in the router, queued and planning"},
		{t.Earlier, fmt.Sprintf("waiting for other servers, before it asked %s (%s)", server, sentence(t.Request))},
		{t.Queue, "in the queue of " + server},
		{t.Work, "at work on " + server},
		{t.Link, "on the way to " + server + " and back, or not yet read there"},
		{t.After, after},
	}
}

func (p *page) whereTimeWent(what string, r client.QueryRecord) {
	if len(r.Tables) > 0 {
		what += " on " + names(r.Tables, 5)
	}
	if r.Client != "" {
		what += ", from " + Name(r.Client) + ","
	}
	p.line("%s reached %s at %s.", what, Name(r.Router), instant(r.At.UnixMilli()))
	if r.Doing != "" {
		p.line("It has run for %s, and is %s.", micros(r.Timings.Total), stateOf(r))
	} else {
		p.line("It took %s, and was %s.", micros(r.Timings.Total), stateOf(r))
	}
	switch phases := phasesOf(r); {
	case phases != nil:
		p.line("The largest share was spent %s.", slices.MaxFunc(phases, func(a, b phase) int { return cmp.Compare(a.us, b.us) }).words)
		for _, phase := range phases {
			if phase.us > 0 {
				p.row("  "+micros(phase.us), fmt.Sprintf("%3.0f%%", 100*float64(phase.us)/float64(r.Timings.Total)), phase.words)
			}
		}
	case r.Statement != nil:
		p.line("A token that hides rows is not told its phases. An operator is.")
	case r.Doing != "":
	case r.Shared:
		p.line("It waited for an identical query, and shared that one's answer.")
	case r.Requests > 0:
		p.line("No server gave it a result.")
	default:
		p.line("It asked no server: it waited in the router, for its turn or its version.")
	}
	if len(r.Slowest) > 0 {
		p.line("Of %s to servers, the slowest:", Count(r.Requests, "request"))
		p.row("  SERVER", "REQUEST", "SENT AT", "TOOK", "QUEUE", "WORK", "OUTCOME")
	}
	for _, s := range r.Slowest {
		queue, work := "-", "-"
		if s.Outcome == "answered" {
			queue, work = micros(s.Queue), micros(s.Work)
		}
		p.row("  "+Name(s.Server), sentence(s.Request), micros(s.Sent), micros(s.Took), queue, work, sentence(s.Outcome))
	}
}
