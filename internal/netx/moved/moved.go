// Package moved lets a running node follow the store's members to new addresses.
//
// A node keeps one connection for each URL that it was started with. It also keeps one
// request open with some member, which answers when the members' URLs change. Requests for
// a member that has left then go to one that has joined, so nothing above them need know.
// So do those for a member that does not serve, if the store has grown.
package moved

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/internal/netx/httpx"
)

// retry spaces the requests of a node that no member answers.
var retry = backoff.Policy{First: 100 * time.Millisecond, Longest: 2 * time.Second}

// Follow returns a client like c for the members at stores, which follows them until ctx ends.
func Follow(ctx context.Context, c *http.Client, identity string, stores []string, log *slog.Logger) *http.Client {
	f := newFollower(ctx, c, identity, stores, log)
	f.begin()
	return f.client()
}

// FollowOnceLinked is [Follow], but asks nothing until the client has upgraded a connection.
// Many nodes that start during an outage then add no requests to their dials. A client that already follows is returned as it is.
func FollowOnceLinked(ctx context.Context, c *http.Client, identity string, stores []string, log *slog.Logger) *http.Client {
	if _, follows := c.Transport.(*follower); follows {
		return c
	}
	return newFollower(ctx, c, identity, stores, log).client()
}

func newFollower(ctx context.Context, c *http.Client, identity string, stores []string, log *slog.Logger) *follower {
	f := &follower{direct: c, identity: identity, log: log, successors: map[string]string{}, seen: map[string]bool{}, routes: map[string]*route{}}
	for _, store := range stores {
		store = strings.TrimSuffix(store, "/")
		f.given = append(f.given, store)
		f.routes[store] = newRoute(store, "")
	}
	f.begin = sync.OnceFunc(func() {
		go f.run(ctx)
		go f.keepStandIns(ctx)
	})
	return f
}

func (f *follower) client() *http.Client {
	following := *f.direct
	following.Transport = f
	return &following
}

type follower struct {
	direct   *http.Client
	identity string
	log      *slog.Logger
	given    []string
	begin    func() // Starts the asking, once.

	// These are run's.
	first, current []string
	seen           map[string]bool // Every URL that a member has had.

	mu         sync.Mutex
	successors map[string]string // By the given URL of a member that has left.
	spares     []string          // The members that have joined, and succeed nobody.
	routes     map[string]*route // By given URL.
}

// Spares returns the members that a client from [Follow] has seen join, and that succeed none of
// the given ones. Any other client has none.
func Spares(c *http.Client) []string {
	f, follows := c.Transport.(*follower)
	if !follows {
		return nil
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	// As for any other request, a member's word never turns TLS off.
	return slices.DeleteFunc(slices.Clone(f.spares), func(spare string) bool {
		scheme, _, _ := strings.Cut(f.given[0], "://")
		return !strings.HasPrefix(spare, scheme+"://")
	})
}

// home returns the member that a given URL stands for. It must be called under the lock.
func (f *follower) home(store string) string { return cmp.Or(f.successors[store], store) }

func (f *follower) RoundTrip(r *http.Request) (*http.Response, error) {
	return f.send(cmp.Or(f.direct.Transport, http.DefaultTransport), r)
}

// Unpooled is what [httpx.Unpooled] looks for.
func (f *follower) Unpooled() http.RoundTripper {
	return unpooled{f, httpx.Unpooled(f.direct.Transport)}
}

// unpooled takes a follower's routes over a transport of its own.
type unpooled struct {
	routes    *follower
	transport http.RoundTripper
}

func (u unpooled) RoundTrip(r *http.Request) (*http.Response, error) {
	return u.routes.send(u.transport, r)
}

func (f *follower) send(transport http.RoundTripper, r *http.Request) (*http.Response, error) {
	store := r.URL.Scheme + "://" + r.URL.Host
	f.mu.Lock()
	route, other := f.routes[store], f.successors[store]
	f.mu.Unlock()
	if route != nil {
		other = cmp.Or(route.standIn, other)
	}
	if host, same := strings.CutPrefix(other, r.URL.Scheme+"://"); same {
		r = r.Clone(r.Context())
		r.URL.Host, r.Host = host, host
	}
	resp, err := transport.RoundTrip(r)
	if err != nil {
		return nil, err
	}
	if conn, upgraded := resp.Body.(io.ReadWriteCloser); upgraded && route != nil {
		resp.Body = route.adopt(conn)
		f.begin()
	}
	return resp, nil
}

// CloseIdleConnections is what [http.Client.CloseIdleConnections] looks for.
func (f *follower) CloseIdleConnections() { f.direct.CloseIdleConnections() }

func (f *follower) run(ctx context.Context) {
	defer f.CloseIdleConnections()
	for turn, failures := 0, 0; ctx.Err() == nil && len(f.given) > 0; {
		// Any member that is known will do, since all that were given may have left.
		known := slices.Concat(f.given, f.joined())
		members, err := f.ask(ctx, known[turn%len(known)], f.current)
		if err != nil {
			turn++
			failures++
			backoff.Sleep(ctx, retry.Pause(failures))
			continue
		}
		failures = 0
		f.learn(members)
	}
}

// ask returns the members' URLs once they differ from those that are known, or after [hold].
func (f *follower) ask(ctx context.Context, base string, known []string) ([]string, error) {
	ctx, cancel := context.WithTimeout(ctx, hold+3*time.Second)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, base+Path+"?"+url.Values{"known": known}.Encode(), nil)
	if err != nil {
		return nil, err
	}
	resp, err := f.direct.Do(req)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(io.LimitReader(resp.Body, 64<<10))
	var got reply
	if err != nil || json.Unmarshal(body, &got) != nil || got.Identity != f.identity || len(got.URLs) == 0 {
		return nil, fmt.Errorf("%s did not name this store's members", base)
	}
	return got.URLs, nil
}

// joined returns the members that have come since the first list, and were not given. One of
// the first may be reached already, through a proxy or by another name, and a data server's
// second link to a member ends its first.
func (f *follower) joined() []string {
	return slices.DeleteFunc(slices.Clone(f.current), func(member string) bool {
		return slices.Contains(f.first, member) || slices.Contains(f.given, member)
	})
}

// learn gives each member that has left a successor, if one is free. A URL that no
// member was ever seen to have, such as a proxy's, is left alone.
func (f *follower) learn(members []string) {
	f.current = members
	if f.first == nil {
		f.first = members
	}
	for _, member := range members {
		f.seen[member] = true
	}
	free, successors := f.joined(), map[string]string{}
	var lacking []string
	for _, store := range f.given {
		if !f.seen[store] || slices.Contains(members, store) {
			continue
		}
		// A connection to the successor that it has may be open, so that one stays.
		if at := slices.Index(free, f.successors[store]); at >= 0 {
			successors[store] = free[at]
			free = slices.Delete(free, at, at+1)
		} else {
			lacking = append(lacking, store)
		}
	}
	for i := range min(len(lacking), len(free)) {
		successors[lacking[i]] = free[i]
		f.log.Info("a member has left the store, so another is dialled in its place: update --stores", "left", lacking[i], "joined", free[i])
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.successors, f.spares = successors, free[min(len(lacking), len(free)):]
	for store, route := range f.routes {
		if slices.Contains(f.spares, route.standIn) {
			f.reroute(store, route.standIn)
		} else {
			f.reroute(store, "")
		}
	}
}
