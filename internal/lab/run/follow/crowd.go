package follow

import (
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/feed"
	"github.com/tidemark/tidemark/internal/netx"
)

// catchUpLimit ends the wait for a follower that is stuck.
const catchUpLimit = 3 * time.Minute

type crowd struct {
	feeds []*feed.Feed
	mux   *http.ServeMux

	backwards atomic.Int64 // views that were older than the one before

	mu         sync.Mutex
	arrivals   [][]arrival // of each follower that has finished, in order
	maxAge     time.Duration
	violations int
}

type arrival struct {
	version uint64
	at      time.Time
}

func newCrowd(o Options, identity string) (*crowd, error) {
	c, run := &crowd{mux: http.NewServeMux()}, rand.Text()[:6]
	stores, peers := o.Network.HTTPClient(netx.Stores), o.Network.HTTPClient(netx.Routers)
	for i := range o.Followers {
		cfg := feed.Config{
			Name: fmt.Sprintf("lab-%s-%04d", run, i), Identity: identity, Stores: o.Store.URLs, Tables: o.Tables,
			HTTPClient: stores, PeerClient: peers, RecentBytes: -1, Transient: true,
		}
		if o.Advertise != "" {
			cfg.Advertise = o.Advertise + "/" + cfg.Name
		}
		f, err := feed.New(cfg)
		if err != nil {
			return nil, err
		}
		c.mux.Handle("/"+cfg.Name+"/", http.StripPrefix("/"+cfg.Name, f.Handler()))
		c.feeds = append(c.feeds, f)
	}
	return c, nil
}

// reach waits until every follower serves a version.
func (c *crowd) reach(ctx context.Context, version uint64) error {
	ctx, cancel := context.WithTimeout(ctx, catchUpLimit)
	defer cancel()
	for i, f := range c.feeds {
		if _, err := f.WaitVersion(ctx, version); err != nil {
			return fmt.Errorf("follower %d has not caught up (%s): %w", i, f.Stats().Trouble, err)
		}
	}
	return nil
}

// watch records when a follower shows each version, until ctx ends.
func (c *crowd) watch(ctx context.Context, f *feed.Feed) {
	ctx, cancel := context.WithCancel(ctx) // a thousand selects on one channel would queue on its lock
	defer cancel()
	var (
		arrivals   []arrival
		highest    uint64
		maxAge     time.Duration
		violations int
	)
	for last := false; !last; {
		last = ctx.Err() != nil
		v := f.View()
		switch version, _ := v.Version(); {
		case v.Snapshot != nil && version < highest:
			c.backwards.Add(1)
		case v.Snapshot == nil || v.Stale():
			violations++
		case version > highest:
			highest, arrivals = version, append(arrivals, arrival{version, time.Now()})
		}
		select {
		case <-v.Replaced():
		case <-ctx.Done():
		}
		maxAge = max(maxAge, v.Age())
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.arrivals, c.maxAge, c.violations = append(c.arrivals, arrivals), max(c.maxAge, maxAge), c.violations+violations
}

// lastArrival returns when the last follower had a version. Calls must be in
// order of version.
func (c *crowd) lastArrival(version uint64) (last time.Time) {
	for i, list := range c.arrivals {
		for len(list) > 1 && list[0].version < version {
			list = list[1:]
		}
		if c.arrivals[i] = list; len(list) > 0 && list[0].at.After(last) {
			last = list[0].at
		}
	}
	return last
}
