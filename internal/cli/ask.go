package cli

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/scatter"
)

// probeTimeout is how long a node has to say how it is.
const probeTimeout = 2 * time.Second

// Reach checks that some member can serve, allowing time for an election.
func Reach(ctx context.Context, store *client.Store) error {
	ctx, cancel := context.WithTimeout(ctx, 15*time.Second)
	defer cancel()
	stream, err := store.Servers(ctx, nil)
	if err != nil {
		return fmt.Errorf("cannot use the store: %w", err)
	}
	return stream.Close()
}

// ConnectedRouters asks the store for the URLs of the routers that follow it.
func ConnectedRouters(ctx context.Context, store *client.Store) (urls []string, err error) {
	view, err := store.Cluster(ctx)
	for _, r := range view.Routers {
		if r.Connected && r.URL != "" {
			urls = append(urls, r.URL)
		}
	}
	if err == nil && len(urls) == 0 {
		err = errors.New("no router is connected to the store: name one with --routers")
	}
	return urls, err
}

// Ask puts a query to one of the routers, as a load balancer would. It passes over those that follow only other tables.
func Ask(ctx context.Context, hc *http.Client, routers []string, q client.Query, planOnly bool) (answer client.Answer, err error) {
	for left := slices.Clone(routers); ; {
		router := client.Router{URL: pick(ctx, hc, left), HTTP: hc}
		if planOnly {
			answer, err = router.Route(ctx, client.RouteQuery{Query: q})
		} else {
			answer, err = router.Query(ctx, q)
		}
		left = slices.DeleteFunc(left, func(url string) bool { return url == router.URL })
		if answer.Reason != string(scatter.NotFollowed) || len(left) == 0 {
			return answer, err
		}
	}
}

// pick returns the first router to say that it is ready and fresh, or failing
// that, the best of the rest. A paused router accepts a connection and never
// answers, so trying them in turn would hang on it.
func pick(ctx context.Context, hc *http.Client, routers []string) string {
	if len(routers) == 1 {
		return routers[0]
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	reports := make(chan NodeReport, len(routers))
	for _, url := range routers {
		go func() { reports <- probe(ctx, hc, url) }()
	}
	best, bestRank := routers[rand.IntN(len(routers))], 0
	for range routers {
		r := <-reports
		if r.Ready && !r.Stale {
			return r.URL
		}
		if rank := one(r.Error == "") + one(r.Ready); rank > bestRank {
			best, bestRank = r.URL, rank
		}
	}
	return best
}

// Probe asks each node how it is.
func Probe(ctx context.Context, hc *http.Client, urls []string) []NodeReport {
	reports := make([]NodeReport, len(urls))
	var wg sync.WaitGroup
	for i, url := range urls {
		wg.Go(func() { reports[i] = probe(ctx, hc, url) })
	}
	wg.Wait()
	return reports
}

func probe(ctx context.Context, hc *http.Client, url string) NodeReport {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	status, err := client.NodeStatus(ctx, hc, url)
	if err != nil {
		return NodeReport{URL: url, Error: err.Error()}
	}
	return NodeReport{URL: url, Status: status}
}

// KnownServer checks that the store lists a server.
func KnownServer(ctx context.Context, store *client.Store, name string) error {
	stream, err := store.Servers(ctx, nil)
	if err != nil {
		return err
	}
	defer stream.Close()
	for server, err := range stream.All() {
		if err != nil || server.Name == name {
			return err
		}
	}
	return fmt.Errorf("unknown server %q", name)
}
