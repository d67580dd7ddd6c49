package feed

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/feed"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
	"github.com/tidemark/tidemark/scatter"
)

const packetBytes = 1400

// narrowLink carries all that one follower is sent.
type narrowLink struct {
	*rate.Limiter
	cut atomic.Bool
}

func newNarrowLink(bytesPerSecond int) *narrowLink {
	return &narrowLink{Limiter: rate.NewLimiter(rate.Limit(bytesPerSecond), max(packetBytes, bytesPerSecond/50))}
}

func (l *narrowLink) dial(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, network, address)
	return narrowConn{conn, l}, err
}

type narrowConn struct {
	net.Conn
	link *narrowLink
}

func (c narrowConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p[:min(len(p), max(packetBytes, c.link.Burst()))])
	if c.link.cut.Load() {
		return 0, errors.New("the link is cut")
	}
	time.Sleep(c.link.ReserveN(time.Now(), n).Delay())
	return n, err
}

func (r *rig) leading() *cluster.Node {
	leader, err := r.Leader(r.t.Context())
	clustertest.Must(r.t, err)
	return leader
}

func (r *rig) notLeading() *cluster.Node {
	members := r.Nodes(cluster.Store)
	return members[(slices.Index(members, r.leading())+1)%len(members)]
}

// status is the leader's. Its version may be unacknowledged.
func (r *rig) status() client.Status {
	resp, err := r.HTTP().Get(r.leading().URL + "/v1/status")
	clustertest.Must(r.t, err)
	defer resp.Body.Close()
	var status client.Status
	clustertest.Must(r.t, json.NewDecoder(resp.Body).Decode(&status))
	return status
}

// slowFollower is a follower in this process, and a writer that times each change to it.
type slowFollower struct {
	*rig
	*feed.Feed
	store  *client.Store
	link   *narrowLink
	timing sync.WaitGroup
	names  atomic.Int64
}

// followSlowly follows the given members, or all, over a link of so many bytes a second.
func (r *rig) followSlowly(bytesPerSecond int, members ...*cluster.Node) *slowFollower {
	r.t.Helper()
	return r.followSlowlyAs(feed.Config{}, bytesPerSecond, members...)
}

func (r *rig) followSlowlyAs(cfg feed.Config, bytesPerSecond int, members ...*cluster.Node) *slowFollower {
	r.t.Helper()
	if len(members) == 0 {
		members = r.Nodes(cluster.Store)
	}
	s := &slowFollower{rig: r, store: r.Store(), link: newNarrowLink(bytesPerSecond)}
	cfg.Identity = r.Identity()
	for _, member := range members {
		cfg.Stores = append(cfg.Stores, member.URL)
	}
	s.followTo(r.t.Context(), r.status().Version, cfg, &http.Transport{DialContext: s.link.dial})
	return s
}

// followTo starts the feed, which runs until ctx ends, and waits until it has a version.
func (s *slowFollower) followTo(ctx context.Context, version uint64, cfg feed.Config, transport *http.Transport) {
	s.t.Helper()
	cfg.Name, cfg.HTTPClient = "slow", &http.Client{Transport: transport}
	var err error
	s.Feed, err = feed.New(cfg)
	clustertest.Must(s.t, err)
	var running sync.WaitGroup
	running.Go(func() { _ = s.Run(ctx) })
	s.t.Cleanup(running.Wait)
	_, err = s.WaitVersion(ctx, version)
	clustertest.Must(s.t, err)
}

// segments returns ops that take about 250 bytes of the log each, and do not compress.
func (s *slowFollower) segments(n int) (ops []client.Op) {
	for range n {
		name := fmt.Sprint(s.names.Add(1))
		for len(name) < 200 {
			name += rand.Text()
		}
		ops = append(ops, client.Op{Op: client.OpAdd, Segment: client.Segment{Table: "wide", Name: name, Rows: 1, Replicas: []string{"server-000"}}})
	}
	return ops
}

// write commits a change in the background, and holds its acknowledgement to the promise.
func (s *slowFollower) write(change client.Change) {
	s.timing.Go(func() {
		version, err := s.store.Apply(s.t.Context(), change)
		if err != nil {
			s.t.Error(err)
			return
		}
		acknowledged := time.Now()
		ctx, cancel := context.WithTimeout(s.t.Context(), patience)
		defer cancel()
		if _, err := s.WaitVersion(ctx, version); err != nil || time.Since(acknowledged) > promise {
			s.t.Errorf("version %d came %v after its acknowledgement: %v", version, time.Since(acknowledged), err)
		}
	})
}

// writeLarge returns once a change of so many segments is committed.
func (s *slowFollower) writeLarge(segments int) client.Change {
	s.t.Helper()
	before, change := s.status().Version, client.Change{ID: rand.Text(), Ops: s.segments(segments)}
	s.write(change)
	clustertest.Eventually(s.t, patience, func() error {
		if s.status().Version == before {
			return errors.New("the large change is not committed")
		}
		return nil
	})
	return change
}

// writeSmall sends so many small changes, whether or not earlier ones are acknowledged.
func (s *slowFollower) writeSmall(n int, every time.Duration) {
	for range n {
		s.write(client.Change{Ops: s.segments(1)})
		time.Sleep(every)
	}
}

func TestASlowFollowerHasEveryChangeWithinTwoSecondsOfItsAcknowledgement(t *testing.T) {
	t.Parallel()
	const link, large = 100_000, 2800 // Bytes a second, and segments that take 6 s to cross.
	for name, scenario := range map[string]func(r *rig) *slowFollower{
		"behind a large change": func(r *rig) *slowFollower {
			s := r.followSlowly(link)
			s.writeLarge(large)
			s.writeSmall(20, 400*time.Millisecond)
			return s
		},
		"behind 10 MB at 1 MB a second": func(r *rig) *slowFollower {
			s := r.followSlowly(10 * link)
			s.writeLarge(40_000)
			s.writeSmall(3, time.Second)
			return s
		},
		"on a member that does not lead": func(r *rig) *slowFollower {
			s := r.followSlowly(link, r.notLeading())
			s.writeLarge(large)
			s.writeSmall(5, 400*time.Millisecond)
			return s
		},
		"of many small changes": func(r *rig) *slowFollower {
			s := r.followSlowly(link / 10)
			s.writeSmall(250, 4*time.Millisecond)
			return s
		},
		"of one middling change": func(r *rig) *slowFollower {
			s := r.followSlowly(link / 10)
			s.write(client.Change{Ops: s.segments(200)})
			return s
		},
		"when the change is sent again to a new leader": func(r *rig) *slowFollower {
			s := r.followSlowly(link)
			sent := s.writeLarge(large)
			r.leading().Kill()
			s.write(sent)
			s.writeSmall(5, 400*time.Millisecond)
			return s
		},
		"while it fetches a checkpoint": func(r *rig) *slowFollower {
			s := r.followSlowly(link)
			s.link.cut.Store(true)
			missed := clustertest.Apply(r.t, r.Cluster, s.segments(large)...)
			r.addUntilTrimmed(missed)
			s.link.cut.Store(false)
			clustertest.Eventually(r.t, patience, func() error {
				if members := s.Stats().Members; !members[0].Connected {
					return fmt.Errorf("not back yet: %+v", members)
				}
				return nil
			})
			s.writeSmall(5, 400*time.Millisecond)
			return s
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			opts := clustertest.Options{Binary: *binary}
			if name == "while it fetches a checkpoint" {
				opts.StoreFlags = shortLog
			}
			scenario(start(t, opts)).timing.Wait()
		})
	}
}

// missAChange returns, once it is due, a version that is behind a backlog. It was acknowledged as
// a cut healed, which the store cannot know, and so it did not wait for the follower.
func (s *slowFollower) missAChange() (due uint64) {
	s.link.cut.Store(true)
	clustertest.Apply(s.t, s.Cluster, s.segments(2800)...)
	// As when the last attempt to connect was lost, a moment before the cut healed.
	due = clustertest.Apply(s.t, s.Cluster, s.segments(1)...)
	acknowledged := time.Now()
	s.link.cut.Store(false)

	time.Sleep(promise - time.Since(acknowledged))
	if s.Stats().Version >= due {
		s.t.Fatal("the backlog is too short to show anything")
	}
	return due
}

func TestAFollowerThatIsBackFromACutAnswersOnNoVersionThatLacksADueChange(t *testing.T) {
	t.Parallel()
	r := start(t, clustertest.Options{Binary: *binary})
	s := r.followSlowly(100_000, r.leading())
	due := s.missAChange()
	if view := s.View(); view.Snapshot != nil || !errors.Is(view.Err(), feed.ErrCatchingUp) || s.Stats().Ready {
		t.Errorf("version %d is due, and an older one is offered: %v, %+v", due, view.Err(), s.Stats())
	}
	s.timing.Go(func() {
		if view, err := s.WaitVersion(t.Context(), 0); err != nil || view.Snapshot.Version() < due {
			t.Errorf("version %d is due, and a wait for any view gave an older one, or %v", due, err)
		}
	})
	defer s.timing.Wait()
	coordinator := scatter.New(scatter.Feed(s.Feed), scatter.Config{})
	send := func(context.Context, scatter.Request) (int, []placement.SegmentID, error) { return 0, nil, nil }
	for _, c := range []struct {
		timeout time.Duration
		want    scatter.Reason
	}{{time.Millisecond, scatter.NotReady}, {patience, ""}} {
		query := scatter.Query{Query: plan.Query{Table: table, Start: placement.NoStart, End: placement.NoEnd}, Timeout: c.timeout}
		got, err := scatter.Do(t.Context(), coordinator, query, send, func(int) {})
		if err != nil || got.Reason != c.want || got.Status != scatter.Refused && got.Version < due {
			t.Errorf("version %d is due, and a query that may wait %v got %+v, %v", due, c.timeout, got, err)
		}
	}
}

func TestANodeThatIsNotConnectedHoldsWritersOnlyBriefly(t *testing.T) {
	t.Parallel()
	r := start(t, clustertest.Options{Routers: 3})
	s := r.followSlowly(100 << 20)
	for _, fault := range []func(){r.router(0).Pause, r.router(1).Kill, r.notLeading().Pause} {
		fault()
		// They would never be acknowledged if the node were waited for.
		s.write(client.Change{Ops: s.segments(100)})
		s.timing.Wait()
	}
}
