package moved

import (
	"context"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/backoff"
)

// A store that has grown can keep its quorum without any member that a node was given. So
// while a given member does not serve, a spare, which is one that was added, stands in for it.
// It gives way as soon as that member is back: a data server leaves it to the link of a
// given URL to reach that member, should it come to sequence.

const (
	probeEvery   = time.Second
	probeTimeout = 2 * time.Second
)

// route is where the requests for one given URL go, until ctx ends.
type route struct {
	home    string // The given member, or its successor.
	standIn string // Empty if they go home.
	ctx     context.Context
	end     context.CancelFunc
}

func newRoute(home, standIn string) *route {
	ctx, end := context.WithCancel(context.Background())
	return &route{home, standIn, ctx, end}
}

// reroute must be called under the lock. It closes the connections of the old
// route, since a node takes all that it has for one URL to be with one member.
func (f *follower) reroute(store, standIn string) {
	if old := f.routes[store]; old.standIn != standIn || old.home != f.home(store) {
		old.end()
		f.routes[store] = newRoute(f.home(store), standIn)
		if standIn != "" {
			f.log.Warn("a member does not serve, so another is dialled in its place: update --stores", "member", store, "instead", standIn)
		}
	}
}

// keepStandIns runs until ctx ends. It asks nothing of a store that has no spares.
func (f *follower) keepStandIns(ctx context.Context) {
	for backoff.Sleep(ctx, probeEvery) {
		f.mu.Lock()
		spares, homes := f.spares, map[string]string{}
		for _, store := range f.given {
			homes[store] = f.home(store)
		}
		f.mu.Unlock()
		if len(spares) == 0 {
			continue
		}
		serves := f.probe(ctx, slices.Collect(maps.Values(homes)))
		if slices.Contains(slices.Collect(maps.Values(serves)), false) {
			maps.Copy(serves, f.probe(ctx, spares))
		}
		f.chooseStandIns(serves)
	}
}

// probe says which members answer, and are in a quorum.
func (f *follower) probe(ctx context.Context, members []string) map[string]bool {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	serves := map[string]bool{}
	var mu sync.Mutex
	var asking sync.WaitGroup
	for _, member := range members {
		asking.Go(func() {
			_, err := f.ask(ctx, member, nil)
			mu.Lock()
			defer mu.Unlock()
			serves[member] = err == nil
		})
	}
	asking.Wait()
	return serves
}

// chooseStandIns changes a route only for one to a member that serves.
func (f *follower) chooseStandIns(serves map[string]bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	taken := map[string]bool{}
	for _, store := range f.given {
		if serves[f.home(store)] {
			f.reroute(store, "")
		}
		taken[f.routes[store].standIn] = true
	}
	for _, store := range f.given {
		if homeServes, asked := serves[f.home(store)]; homeServes || !asked || serves[f.routes[store].standIn] {
			continue
		}
		if at := slices.IndexFunc(f.spares, func(spare string) bool { return serves[spare] && !taken[spare] }); at >= 0 {
			taken[f.spares[at]] = true
			f.reroute(store, f.spares[at])
		}
	}
}

// routedConn is an upgraded connection that is closed when its route ends.
type routedConn struct {
	io.ReadWriteCloser
	forget func() bool
}

func (r *route) adopt(conn io.ReadWriteCloser) routedConn {
	return routedConn{conn, context.AfterFunc(r.ctx, func() { conn.Close() })}
}

func (c routedConn) Close() error {
	c.forget()
	return c.ReadWriteCloser.Close()
}
