package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tidemark/tidemark/client"
)

// askRouters returns the replies of those that gave one, and words for each of the others.
func askRouters[T any](ctx context.Context, hc *http.Client, routers []string, ask func(context.Context, *client.Router) (T, error)) (replies []T, unheard []string) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	all, errs := make([]T, len(routers)), make([]error, len(routers))
	var wg sync.WaitGroup
	for i, url := range routers {
		wg.Go(func() { all[i], errs[i] = ask(ctx, &client.Router{URL: url, HTTP: hc}) })
	}
	wg.Wait()
	for i, err := range errs {
		if reply, ok := errors.AsType[*client.Error](err); ok && reply.StatusCode == http.StatusNotFound {
			err = errors.New("its build does not list queries")
		}
		if err != nil {
			unheard = append(unheard, fmt.Sprintf("%s: %v", routers[i], err))
		} else {
			replies = append(replies, all[i])
		}
	}
	return replies, unheard
}

// Queries is what all routers know of their running and slow queries.
type Queries struct {
	client.Queries
	// Unheard says why each router that is left out could not be asked.
	Unheard []string `json:"unheard,omitempty"`
}

// FindQueries asks every router, for all of its queries or for those with a request id. It fails only if none replies.
func FindQueries(ctx context.Context, hc *http.Client, routers []string, id string) (q Queries, _ error) {
	replies, unheard := askRouters(ctx, hc, routers, func(ctx context.Context, r *client.Router) (client.Queries, error) { return r.Queries(ctx, id) })
	if len(replies) == 0 {
		return q, fmt.Errorf("no router could be asked: %s", strings.Join(unheard, "; "))
	}
	q.Running, q.Slow, q.Unheard = []client.QueryRecord{}, []client.QueryRecord{}, unheard
	for _, own := range replies {
		q.Running, q.Slow = append(q.Running, own.Running...), append(q.Slow, own.Slow...)
		q.SlowAfterMS, q.Unlisted = max(q.SlowAfterMS, own.SlowAfterMS), q.Unlisted+own.Unlisted
	}
	for _, records := range [][]client.QueryRecord{q.Running, q.Slow} {
		slices.SortFunc(records, func(a, b client.QueryRecord) int { return b.At.Compare(a.At) })
	}
	return q, nil
}

// Cancel cancels the queries with a request id, on whichever routers have them.
func Cancel(ctx context.Context, hc *http.Client, routers []string, id string) error {
	replies, unheard := askRouters(ctx, hc, routers, func(ctx context.Context, r *client.Router) (bool, error) { return r.Cancel(ctx, id) })
	switch {
	case slices.Contains(replies, true):
		return nil
	case len(unheard) > 0:
		return fmt.Errorf("query %q was not cancelled, and may be running on a router that did not take the request: %s", id, strings.Join(unheard, "; "))
	}
	return fmt.Errorf("no router is running a query with request id %q", id)
}

// List words the longest running queries and the latest slow ones, up to so many of each.
func (q Queries) List(lines int) string {
	var p page
	list := func(records []client.QueryRecord, unlisted int, state string) {
		p.row("REQUEST", "BEGAN", "TIME", "ROUTER", "KIND", "TABLES", "CLIENT", state)
		for _, r := range records[:min(lines, len(records))] {
			kind := "query"
			if r.Statement != nil {
				kind = "SQL"
			}
			p.row(Name(r.RequestID), instant(r.At.UnixMilli()), micros(r.Timings.Total), Name(r.Router), kind, names(r.Tables, 3), orDash(sentence(r.Client)), stateOf(r))
		}
		p.more(max(0, len(records)-lines) + unlisted)
	}
	if running := withoutParts(q.Running); len(running) == 0 {
		p.line("No query is running.")
	} else {
		slices.Reverse(running)
		p.line("Running:")
		list(running, q.Unlisted, "DOING")
	}
	if slow := withoutParts(q.Slow); len(slow) == 0 {
		p.line("\nNo router remembers a query that took over %s.", span(q.SlowAfterMS))
	} else {
		p.line("\nTook over %s:", span(q.SlowAfterMS))
		list(slow, 0, "ANSWER")
	}
	p.unheard(q.Unheard)
	return p.text()
}

func (p *page) unheard(routers []string) {
	for _, words := range routers {
		p.line("NOT ASKED: %s", sentence(words))
	}
}

// withoutParts leaves out the queries that a listed statement sent.
func withoutParts(records []client.QueryRecord) []client.QueryRecord {
	statements := map[string]bool{}
	for _, r := range records {
		statements[r.RequestID] = statements[r.RequestID] || r.Statement != nil
	}
	return slices.DeleteFunc(slices.Clone(records), func(r client.QueryRecord) bool { return r.Statement == nil && statements[r.RequestID] })
}

func stateOf(r client.QueryRecord) string {
	if r.Reason != "" {
		return sentence(fmt.Sprintf("%s (%s)", r.Status, r.Reason))
	}
	return sentence(cmp.Or(r.Doing, string(r.Status)))
}

func micros(us int64) string {
	d := time.Duration(us) * time.Microsecond
	if d >= 10*time.Millisecond {
		return d.Round(time.Millisecond).String()
	}
	return d.Round(10 * time.Microsecond).String()
}
